# journal-60: tests that fail now and then

State: fixed

The project had recorded that `TestBrokenBuildsFail` skips its workload on a stalled machine. An independent reviewer (a model) found five more causes.

| Cause | Fix |
|---|---|
| A run's clock started before its workers were ready | They get the start time on their standard input. `TestRunStartsAfterSlowWorkersAreReady` delays them |
| Tests identified a session by a source port that the kernel can repeat | Ports come from a counter |
| tshark chose a dissector by the source port | Port 25 is dissected as echo |
| The shortcut outlives a killed agent, so the old primary could answer | The test waits for the commit |
| The concurrent splice test read 19 MB of log 48 times within one deadline | It precedes the uploads |
| The echo server held a pipe for each connection, and one deadline covered a whole test | A plain copy, and a deadline for each exchange |

`Pause` also returns only when the process has stopped, and the search for an early ACK without the gate sums three sessions.
No assertion was removed. The two tests with several hosts still assume that their labs start within 40 s.

**The six failures of an unreleased revision.** Its CI log shows capture nodes that refuse appends with 509 MB free, in
`TestStockClientsContinueOnAnotherProxy`, whose clients of every protocol then failed. A full disk would also explain its three packet tests and its test of large transcripts, which all upload megabytes,
but their output was not kept. `TestBusyProxyGetsFewerNewFlowsAndKeepsItsOwn` got 28 of 400 flows, where that revision expected 44 with a standard deviation of 6.

**One failure is unexplained.** At a load average of 80, `TestRemovedKernelStateIsRestored/ebpf` once got no reply for 60 s after the proxy's tunnel device was deleted.
It did not recur in 13 runs, nor in 300 s of repeated deletions. The test now prints both sockets and the session's log when that happens.
