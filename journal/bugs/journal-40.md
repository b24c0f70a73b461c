# journal-40: evidence other than input can be lost

State: fixed

The project had recorded these losses. An independent tester (a model) then found that 10 sessions of killed proxies had received 12 to 4,250 bytes that the log lacked.

## Delivered replies: fixed

**Cause.** A reply waited for its input's record, and not for its own.

**Fix.** Each write waits for both. A packet splice logs all queued segments, and waits once for them.

**Test.** `checkHistories` in `test/faults` now requires all received output on two machines, in every fault test.

**Cost.** A second sync for each exchange. `decoybench run workloads/peak.yaml --scale 0.05 --warmup 35s --duration 25s --pacing=false`
ran three times each, alternately, on an otherwise idle 32-core AMD EPYC VM, on 787dbde without and with the wait.

| | Without | With |
|---|---|---|
| Added delay of a command at p50, ms | 1.37, 1.12, 0.99 | 2.18, 2.72, 2.24 |
| The same at p99, ms | 4.41, 3.11, 3.06 | 5.12, 8.43, 5.10 |
| A vote at p95, ms | 8.2, 8.5, 6.4 | 8.3, 12.8, 8.4 |
| CPU seconds of capture nodes | 25.8, 23.1, 20.9 | 26.0, 27.8, 26.6 |
| CPU seconds of proxies | 31.3, 26.9, 22.8 | 25.1, 28.5, 26.3 |

The host withheld CPU time in the first run without the wait and in the second with it.

## An agent's events: fixed

**Cause.** Egress, program and file events waited in the agent's memory, and a host forgot each as soon as it had sent it.
Programs and files were dropped after 10 s without capture nodes. A restarted agent also ignored them for all sessions of a slot but its first.

**Fix.** The agent syncs events to `spool.db`, as sealed batches. After a restart it sends those again under the same batch ids, which readers count once.
A host keeps each report until the agent has stored it, in one transaction with the report's id. The sessions that a host may report on are stored too.
The agent's own sinkhole answers after the sync. What does not fit is counted in `suppressed_count` or `activity_loss`.

**Not possible.** No event can outlive the host that has yet to deliver it, or the agent's disk. The kernel's reports of packets blocked outside slots
need a running agent, which stores them within 50 ms. None of these was confirmed to anybody.

**Cost.** Up to 512 MiB of an agent's disk, and 20 commits a second. A reply of the agent's sinkhole waits for one commit, at most 250 ms.

**Tests.** `TestEventsSurviveTheCrashOfAnAgentThatCannotLog`, `TestEventsAreLoggedOnceAfterRestarts`, `TestRestartedAgentGetsEveryEvent`, `TestFullSpoolCountsWhatItOmits`.

## A former owner's commits: fixed

**Cause.** Only switches and the decoys of resumed leases fenced it, so a proxy that reached neither could log a commit and use other decoys.

**Fix.** The successor leaves [a fence](owners-4.md) on every capture node. A former owner that reaches one drops those sessions, and one that reaches none cannot commit.

**Test.** `TestFencedOwnerReleasesItsDecoysAndClosesItsLog`.
