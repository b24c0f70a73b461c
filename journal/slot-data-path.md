# Where a slot's work runs

## Problem

After the changes in [slot-cost.md](slot-cost.md), full hosts still used half of all CPU at peak. A whole-system profile of `peak.yaml` at scale 0.02 split their 28,000 samples as follows.

| Part | Share |
|---|---|
| bash and the programs that it ran | 35% |
| Guests, relaying channels and forking | 17% |
| Guests and launchers, starting and ending sandboxes | 20% |
| The decoy host process | 21% |
| Database servers | 7% |

The first and last rows are real software. Outside any sandbox, `bash -c 'uname -a'` takes 3.2 to 4.8 ms of CPU on this VM, a seventh of it in `cpuid` instructions that glibc runs and the hypervisor traps. Halving the total would therefore need nearly all of the rest to vanish, or fewer replays.

Figures are from six cores of a 32-core AMD EPYC VM on Linux 7.3, whose other cores ran other labs and shared the kernel's locks. Versions ran alternately, and cells list the three runs in order, in ms. The benchmarks are in `internal/machine`. Their CPU time excludes the launcher, deferred kernel work, and processes that die with their sandbox, such as a database server.

## Each change by itself

| Change | Measured | Before | After |
|---|---|---|---|
| The host relays channels; the guest has one goroutine and few imports | CPU to start and destroy | 30.0, 30.7, 24.6 | 24.3, 25.3, 21.8 |
| | CPU with a 3 MB upload | 63, 59, 61 | 51, 47, 50 |
| | CPU with ten commands | 94, 91, 87 | 86, 93, 81 |
| | Acquire and open | 1.43, 1.29, 1.13 | 0.22, 0.25, 0.23 |
| A database's directory is an overlay on one shared copy | PostgreSQL, CPU to start and destroy | 92, 97, 86 | 36, 23, 26 |
| | MariaDB, the same | 44, 46, 35 | 34, 25, 27 |
| The daemons' `/proc` entries are one shared mount | CPU to start and destroy | 18.8, 18.4, 17.3 | 17.6, 15.8, 16.0 |
| Timer slack for the launcher's monitor thread | The same | 17.6, 15.8, 16.0 | 16.3, 16.1, 14.7 |
| `/sys/devices/system` from the host's cached sysfs | CPU of a slot that runs `lscpu` | 67, 65, 67 | 48, 47, 45 |

A command and a pty line cost what they did: the relay's thread wakeups moved to the host, and each submitted line still visits the guest, which alone can set the next PID. Opening became faster because it no longer waits for the guest, so a command that follows at once waits for the bind instead.

A shell slot now takes its sandbox at its first program, which makes an unused reservation nearly free. The first version did that inside the stand-in's service time, which the checker subtracts, and so would have hidden an empty pool from the handoff rate. `standin.Preparer` keeps it outside.

The memory poll also moved to the host. In the guest it read the synthetic daemons' files, which an attacker could replace with a FIFO.

## The whole lab

Commit cb0fadc ran alternately with and without these changes and those of [slot-priority.md](slot-priority.md), on an otherwise idle VM of the same type. Both workloads ran at once, at scale 0.05: `peak.yaml` for 30 s on 20 cores, and `storm-burst.yaml` for 45 s, with its first burst, on 8. In the third round the vCPUs waited 127 s (before) and 725 s (after) for the hypervisor.

| | Before | After |
|---|---|---|
| Peak, CPU seconds of full hosts | 68, 70, 101 | 53, 52, 70 |
| Peak, cheap hosts | 18.6, 18.5, 20.1 | 18.5, 16.6, 21.8 |
| Storm, full hosts | 42, 39, 54 | 33, 29, 48 |
| Storm, unnoticed handoffs of about 55, % | 98, 100, 89 | 100, 100, 88 |
| Storm, median added delay of a trigger, ms | 1.4, 1.3, 4.1 | 1.8, 1.6, 4.9 |

Full hosts use a quarter less for the same commands, not half. Timer slack in decoy hosts halved their monitor thread's samples, which is within the noise of a cheap host's total.

## Not kept

- Pinning a starting sandbox to one core saved a tenth of its CPU (16.3, 16.1, 14.7 to 14.8, 14.4, 12.5) on idle cores. On a loaded host it would wait for that core.
- `pivot_root` takes 2 to 7 ms with 2,000 to 7,000 threads on the host, and blocks every fork meanwhile. This kernel refuses both `OPEN_TREE_NAMESPACE` and `MOVE_MOUNT_BENEATH` on the root, which would avoid it without leaving the host's mounts in the namespace.
- An overlay for the whole root would save up to 4 ms, but changes link counts in `ls -l /`, which personas have recorded. It was not built.
- Reusing a user and a network namespace would save about 8 ms, but passes kernel state between attackers. It was not built.
- In one run, a cheap host with `GOMAXPROCS=1` used 4.3 CPU seconds, beside 6.5 with 2 and 6.1 with 6. As a fixed setting, it would limit the host to one core.
