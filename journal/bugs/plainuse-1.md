# plainuse-1: a short script waited for a stalled target after every batch

State: fixed

Found by an independent tester (a model), as plainuse-1. On an overloaded machine, after 150 writing visits, scripts of 40 `echo` lines took 7 to 14 s.

**Cause.** The wait of 500 ms a line from [handoff-9](handoff-9.md) gave a target 32 s to make progress, the time for 64 lines, even if it was running one.
A stalled target on a responsive host therefore cost 3.5 s for each batch of 8.

**Fix.** The wait ends once the target has had 500 ms for each line that it is running, and resumes when it answers. The wait of 50 ms a line is unchanged.

**Cost.** A script outruns a target that stalls, or takes over 500 ms a line, sooner than before. An unsupported input fails if that target cannot catch up within the hold.
A target that stalls within a batch cannot be told from a slow one, so it still pauses the script once: up to 4 s for 8 lines, and 32 s for 64.

**Evidence.** At a lower load the tester's script passed with and without the fix, so why its targets stalled is not known.
With the slot's shell stopped by `SIGSTOP` before the 40 lines, they took 14.0 and 14.1 s without the fix, and 1.6 s twice with it.

**Test.** `TestScriptDoesNotWaitForTargetThatStallsInItsFirstLine`, `TestScriptWaitsOnlyOnceForAStalledBatch`.
`TestShortScriptDoesNotOutrunASlowTarget` checks that a short script keeps the wait.
