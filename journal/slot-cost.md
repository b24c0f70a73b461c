# The cost of a slot

## Problem

At peak, followers consume some 200 slots a second, and full hosts used more CPU than any other role. In a profile of `peak.yaml` at scale 0.02, the guests (process 1 of each slot) took more samples than all the programs that they ran. Of a guest's samples, 23% went to extracting images, 18% to package initialization, 9% to six forks and 9% to the runtime's monitor thread.

All figures are from a 32-core AMD EPYC VM on Linux 7.3 that other builds overloaded (load average 70 to 290). No quiet machine was available.

## Each change by itself

The benchmarks are those of `internal/machine`, in a test binary that links the whole product. Each row adds to the one above. Versions ran in turn, three times, while the load rose, so a column shows all three runs in ascending order, in ms. Differences under about 15% are noise. CPU excludes the launcher and deferred kernel cleanup.

| Shell slot | CPU to start and destroy | CPU with a 3 MB upload | Acquire and open |
|---|---|---|---|
| Before (5827f35) | 31, 39, 50 | 72, 87, 103 | 2.5, 2.8, 14 |
| A small embedded guest executable | 22, 26, 30 | 48, 63, 76 | 2.0, 3.9, 7.7 |
| Zombies made with `CLONE_VM` | 18, 23, 29 | 51, 59, 74 | 2.1, 3.6, 4.9 |
| 3 ms of timer slack for the runtime | 18, 20, 24 | 44, 52, 69 | 1.9, 2.9, 3.5 |
| Indexed images, `sendfile`, holes | 16, 19, 28 | 44, 56, 69 | 1.9, 3.7, 5.0 |
| Input without a copy, reaping on any thread | 17, 20, 25 | 38, 44, 57 | 2.7, 3.1, 4.0 |
| Bind in one round trip, without a mount | 17, 20, 27 | 44, 51, 54 | 1.6, 2.0, 3.5 |
| Delayed refill, growing pools, nice (dda6773) | 18, 19, 25 | 41, 50, 54 | 1.2, 1.5, 1.7 |

| Database slot, median | PostgreSQL CPU | MariaDB CPU | PostgreSQL open | MariaDB open |
|---|---|---|---|---|
| Before | 160 | 116 | 14.3 | 4.5 |
| The first three changes above | 123 | 83 | 14.0 | 4.7 |
| Indexed images, `sendfile`, holes | 118 | 66 | 14.3 | 4.1 |
| The next two, and no route per connection | 118 | 67 | 13.6 | 3.9 |
| Readiness without forks, warm catalog cache | 101 | 45 | 8.4 | 4.6 |

The guest runs from an `init` function, which was assumed to spare it the rest of the binary. It was the 279th of about 380, because Go initializes ready packages in the order of their paths, and some of the guest's dependencies sort late.

A slot with ten exec commands fell from 94 to 74 ms, which is only the gain of its start. A command costs what it did, 5.5 ms. Nor did a pty line become measurably faster. Suspending the memory poll while a slot has no process was not timed.

## The whole lab

The workload is `peak.yaml` with a 3 s ramp and 30% escalations a minute, measured for 15 s.

At first every refill ran at nice 10. Run alternately at scale 0.02, full hosts then used 29, 55 and 28 CPU seconds, against 25 and 37 before all changes (a third run gave no report), and two of the three runs had fewer unnoticed handoffs. The probable cause is that refills starved, so pools drained and grew at once. Now a refill has low priority only while its pool is at least half full and has not grown.

To give them equal load, three versions then ran at the same time, twice, at scale 0.01:

| Version | CPU seconds of full hosts | Largest added delay of 13 or 14 handoffs (ms) |
|---|---|---|
| Before | 20.6, 22.6 | 125, 133 |
| **Nice only with spare slots** | 13.2, 17.3 | 112, 38 |
| Never nice | 14.7, 16.0 | 89, 41 |

So nice has no demonstrated gain; it needs a run on a host that only the product loads. `SCHED_IDLE` was not tried: each guest is an autogroup of its own, and it holds the kernel's mount and network locks while it starts. Without root, a raised nice value cannot be restored.

## Failures and what remains

- Restoring PostgreSQL's catalog cache files from the template failed, because the template script could not copy them after single-user mode. Two warm-up connections build them instead.
- `pivot_root` visits every thread of the host under the lock that `fork` and `exit` need: 2.5 ms a slot here. `chroot` would avoid it, but would leave the host's mounts in the namespace.
- Resetting a guest instead of replacing it would save most of a start, but process 1 would outlive its attacker. It was not built.
- In the cheap hosts, the Go scheduler took 26% of the samples, the monitor thread 9% and the stand-in journal 8%. They were left unchanged.
