# A cgroup for each slot

## Problem

Polling `/proc` cannot see all kernel memory ([journal-26](bugs/journal-26.md)). `RLIMIT_NPROC` applies to each user id, of which a slot's root has 65,536, and each `setsid` got another autogroup's share of the CPU.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Memory | The processes' 1 GiB as the cgroup's limit would make a full disk kill programs, since files are in memory. A limit that follows the disk's use would kill a fast writer. | The sum of processes, disk and 140 MiB. The scan still applies the processes' own limit, and TCP buffers, which version 1 counts apart. |
| The OOM killer's victim | With equal scores it can be process 1, which destroys the visit's files. | Process 1 has `oom_score_adj` 500, and 1000 while it forks. |
| Joining | `CLONE_INTO_CGROUP` needs `clone3`, which refuses `CLONE_PARENT` with Go's exit signal. It also lacks version 1. | The host writes `cgroup.procs` before the boot request. Process 1 then creates the cgroup namespace. |
| CPU | In a CPU cgroup, `SCHED_IDLE` and autogroups no longer yield to other slots. A quota of half a core would slow a lone program on an idle host. | A quota of the four CPUs that a slot shows, and a weight that follows the scan's nice value. Process 1 shares it, so the weight is normal while the host waits for an answer. |
| Leftovers | A lock between creation and removal would stall all hosts behind a paused one. | Each host removes the empty cgroups of others every 5 s, and a creator repeats if it loses that race. A lab's supervisor does so at its end. |

## Cost

`go test -tags embedguest ./internal/decoy/full -bench`, cgroups of version 1, three alternating runs on a 32-core AMD EPYC VM with a load average of 50 to 130. Wall times varied by a factor of two, so these are CPU milliseconds.

| Benchmark | Before | With cgroups |
|---|---|---|
| `StartAndClose/ssh` | 19.1, 16.9, 17.1 | 21.2, 19.3, 19.3 |
| `Follower/destroyed` | 23.9, 23.4, 23.6 | 26.4, 26.6, 25.3 |
| `Follower/reset` | 7.4, 8.1, 7.2 | 8.5, 7.9, 7.1 |

A start costs about 2.3 ms more, or half a core if none of 200 slots a second were reused. A reset keeps its cgroup. Wall times of a start were 52, 33 and 63 ms before, and 64, 75 and 65 ms after: joining a cgroup can wait for an RCU grace period, which the pool of ready slots hides.

Version 2 ran only in the bundled guest, where the host is in the root cgroup. The move to a leaf under systemd's delegation, and the unit's `ExecStopPost`, have not run on a machine with version 2 controllers.
