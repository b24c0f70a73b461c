# CPU priority of slots

## Problem

Most commands on a full host are speculative replays. Each program calls `setsid`, which gives it a scheduler autogroup with the weight of the whole agent. Replays therefore delayed the agent and the sessions whose attacker was waiting, and an attacker could take any number of shares.

## Speculative slots

A nice value shows in `ps`, cannot be restored without root, and counts only within an autogroup. An autogroup's own nice value can be set only after its program has started. A cgroup needs a delegation that a rootless lab lacks.

A time slice (`sched_setattr`, Linux 6.12) is inherited and unprivileged. It changes the order in which tasks run, not their shares. `BenchmarkExecUnderLoad` ran one live slot beside 18 replaying ones on six cores of an AMD EPYC VM, alternately, three times:

| Live slice, speculative slice | Live command, ms | Lateness of the host's timer, ms |
|---|---|---|
| Default, default | 12.9, 11.2, 10.6 | 2.3, 2.2, 1.8 |
| 5 ms, 25 ms | 10.8, 10.7, 9.3 | 1.6, 1.5, 1.2 |
| **Default, 100 ms** | 8.9, 9.7, 9.2 | 1.0, 1.3, 1.4 |

## Busy loops

The scan for the memory limit also sums CPU time. A slot that exceeds a token bucket has its threads set to `SCHED_IDLE` and their autogroups to nice 19. Stopping them would be a true quota, but shows in `ps` and to job control. The bucket permits 10 s of a whole core, more than the replay of 2,000 lines needs. The effect on other slots' latency was not measured.

That bucket never fired for 35 busy slots on four cores, because each got a ninth of a core. The monitor now also counts the slots that are runnable at every poll for half a second. When they outnumber half the cores, each is demoted, with a nice value from 10 to 19 that grows with its source's number of busy slots. A cgroup for each source would be exact, but the test machines bind the CPU controller to version 1, so the version 2 code that deployments need could not be tested.

Beside 36 busy loops on four cores of an idle VM, a pipeline took 74, 52 and 51 ms before, and 33, 31 and 33 after (`BenchmarkExecBesideBusySlots`). `SCHED_IDLE` does not preempt across autogroups, so demoted threads also get the long slice: on a busy VM, that took 22 and 18 ms to 13 and 12.
