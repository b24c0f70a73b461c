# The CPU time of a replayed command

## Problem

With [resets](slot-reset.md), commands are nearly all of a full host's work. In `BenchmarkPacedReplay`, programs had 66% of the samples, the host process 19% and the guest 15%. Of the programs' share, a fifth mapped and unmapped file pages, and an eighth was `cpuid` instructions that the hypervisor traps.

## Each change by itself

Microseconds a command on 8 cores of an idle 32-core AMD EPYC VM, in three alternating runs. Each row adds to the one above.

| Change | Host process | Guest and programs |
|---|---|---|
| Before | 1342, 1341, 1331 | 4495, 4415, 4173 |
| Common programs preloaded into large folios | 1335, 1224, 1232 | 3958, 3560, 3714 |
| A replayed command's output is read after its exit | 1225, 1149, 1135 | 3794, 3534, 3634 |
| Each replayed command runs on one CPU, packed onto few | 1125, 1041, 1141 | 3394, 3120, 3419 |

The last row also ran in `storm-burst` at scale 0.35, shortened to its larger burst (322 handoffs):

| | Unnoticed, % | CPU seconds of full hosts |
|---|---|---|
| Any CPU | 88.2, 98.8, 94.4 | 95, 88, 94 |
| One CPU | 85.7, 97.8, 98.5 | 92, 83, 84 |

The rate followed the time for which the vCPUs waited for the hypervisor (54, 9 and 21 s in the three pairs), and Modbus sessions, which have no sandbox, missed too. So pinning saves CPU, but has no demonstrated effect on the rate.

Pinning was [removed later](late-replay-cost.md), when replays began to run commands in parallel.

## All changes together

Commits cf83a1b and e1797ff ran alternately on the idle VM. Other roles changed between them too.

| | cf83a1b | e1797ff |
|---|---|---|
| `peak.yaml` at scale 0.1 for 25 s, without burst and fault: CPU seconds of full hosts | 132 (the hypervisor was busy), 91, 86 | 80, 72, 70 |
| Its full-machine cost | 9.9, 9.0, 9.0 | 10.0, 9.8, 9.8 |
| The shortened `storm-burst` at 0.35, unnoticed % | Not run | 96.6, 98.8, 99.4 |

So full hosts use a fifth less CPU, not half. Profiles of a busy host had suggested 40%, because there the kernel's locks were contended. Most of the rest is two `execve` calls for each replayed command, at about 2 ms each on this VM. Only fewer replays, or a bash that forks from a snapshot taken after its dynamic linking, would reduce that.

## Not kept

- A static bash saved 0.36 ms of 2.1 in one comparison and nothing in a second, and `ldd` would show it.
- Running a simple command without bash would save about a third of the programs' time, but the replay would no longer verify the real shell.
