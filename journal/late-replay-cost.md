# What a full host spends on a replay

## Problem

Full hosts were the largest cost of the peak, and had [grown by a quarter](visit-store-cost.md). Followers then began to open late, which
made their catch-up a matter of latency as well. All figures are from 8 cores of a 32-core AMD EPYC VM on Linux 7.3. Other labs kept
its other cores at a load average of 30 to 90, and shared its kernel's locks. Differences under 15% are noise.

Samples of `perf` in 20 s of `peak.yaml`, with a 5 s ramp, one run each:

| | f6d11a0f, scale 0.05 | 7d5ead3c, with late replay, scale 0.06 |
|---|---|---|
| Programs | 15,400 | 5,600 |
| The host process | 13,400 | 9,500 |
| Guests | 8,600 | 3,500 |
| MariaDB, PostgreSQL | 6,100, 2,400 | 500, 1,800 |

Most of that fall comes from replaying less. Attribution and recording were wrong guesses: `beginCause` lists no process before a claim,
and had 1% of the host process's samples. Cgroups cost only at a sandbox's start and end.

## Unit costs

| Unit | CPU | Time |
|---|---|---|
| Start and end of a sandbox | 18 ms | 18 ms; up to 80 ms if joining its cgroups waits for RCU |
| The same with PostgreSQL or MariaDB | About 100 ms | 80 ms, 160 ms |
| Bind and login, before the first command | | 2.2 ms |
| `bash -c 'echo a'`; with one more program | | 2.8 ms; 3.9 ms |
| Recording those two programs | | 1.5 ms |
| A claim; a state check | | 0.45 ms; 1.2 ms |
| A reconnaissance command | 6.5 ms, of which programs take over 4 | |
| An uploaded MB | | 1.2 ms |
| A login to a ready PostgreSQL; seven first statements | | 8.5 ms; 11 ms |
| The same for MariaDB, with six | | 3.6 ms; 2 ms |
| Restoring a shell's or a database's archive | | [22 ms, 250 ms](slot-archives.md). The rest of a login's second is the wait for a silent host |

A trace of `bash -c` has no call to spare. A ninth of the programs' time is `cpuid`, which glibc runs at each start and the hypervisor traps.
In the host process, over a third is the Go scheduler and the wakeups that it causes.

## Each change by itself

Three alternating runs of the benchmarks in `internal/decoy/full`.

| Change | Measured | Before | After |
|---|---|---|---|
| No [pinning](replay-cpu.md): parallel commands had inherited one CPU | `CatchUp/parallel`, ms | 58, 60, 68 | 37, 41, 43 |
| One scan of file times for a parallel group | The same | 37, 41, 43 | 32, 38, 35 |
| A recording marks six known devices, and lists no directory | A claim, ms | 1.13, 1.07, 1.02 | 0.44, 0.45, 0.45 |
| Pipes join the poller only when a call has to wait | `PacedReplay`, host µs | 2125, 1868, 2217 | 1811, 1783, 1742 |
| Plain writes skip the guest, and are written with their keys | `ReplayedLine`, CPU ms | 1.69, 2.19, 1.45 | 1.20, 1.64, 1.18 |
| That and the last three below | CPU seconds of full hosts for 6,600 lines in a lab, two runs | 12.2, 11.4 | 7.8, 9.6 |

Without pinning, a serial replay took about 7% more CPU.

These changes had no effect above the noise by themselves. Each removed what a profile had shown.

| Change | Its share of the samples before |
|---|---|
| Small batches of deltas travel in the request, not in a mapped file | 5% of the guests |
| `uname` is answered on the listener's goroutine | 5% of the host process, of which a part remains |
| The scan of file times skips empty directories, and runs once for each original second | 17% of the guests, with late replay |
| Hosts skip each other's cgroups when they search for leftovers | 2% of a benchmark beside other labs |
| A search for words precedes the expression for process references | 1% of the host process |
| The sandbox's `/proc` is listed from its first process | 4% of the host process, of which a part remains |
| The delimiter reads the session's queue | 1% of the host process, and a wakeup |

A speculative open that waits for a database server now ends when its session leaves. That was not measured under overload.

**Plain writes.** A line that is an `echo` or `printf` of constants starts no process and reads no file. So the next PID and the times of earlier
files can wait for the next other command, or for the state check. A wrong classification, as with an alias, can at worst make the replay
diverge. At most 2 KiB of deltas wait, and none that has a volatile content.

**Injected delays.** The stand-in slept for each command of a batch in turn, which would have made parallel channels serial again. Replayed `exec`
channels that arrive together now each wait for their whole delay from that arrival. Triggers and cheap decoys are as before.

## All changes together

Three alternating runs of 74bb2042 and of main after these changes. Other changes to sandboxes lie between them too.

| | Before | After |
|---|---|---|
| `ReplayedLine`, CPU ms | 1.94, 1.89, 1.63 | 1.37, 1.16, 1.14 |
| `PacedReplay`, µs in the host process | 1960, 1935, 1773 | 1680, 1598, 1679 |
| The same, in sandboxes | 5130, 4804, 4343 | 5201, 4765, 4854 |
| `CatchUp/parallel`, ms | 67, 59, 59 | 34, 34, 35 |
| `CatchUp/serial` | 115, 135, 111 | 103, 103, 125 |
| `CatchUp/upload` | 26, 24, 26 | 28, 23, 26 |
| `CatchUp/nothing` | 8.9, 8.4, 8.8 | 10.1, 9.5, 10.7 |

So an `exec` and an upload cost about what they did. The last row did not repeat: a second comparison gave 10.1, 10.4 and 10.9 ms before, and 10.4, 9.1 and 9.6 after.

## Not kept

| Option | Result |
|---|---|
| Adapting `GOMAXPROCS` on full hosts | 7.4 and 8.3 CPU seconds instead of 7.8 and 9.6. With one processor, each blocking read of FUSE or fanotify would stall all sessions until the runtime's monitor intervenes. |
| Reading fanotify in the poller | A trigger took 5.7, 5.1 and 6.0 ms instead of 6.6, 5.6 and 5.4. An event whose file has a lease can fail with `EAGAIN`, and so delay those behind it. |
| Copying PostgreSQL's catalogs to the upper layer in advance | A catch-up took 14 ms instead of 19 with all of one database, and about 17 with the 83 files that a sample session opens. Neither lets a replay begin at the trigger, and both cost CPU and memory for each slot. |
| Reporting the kernel's CPU pressure to proxies (5d8735e2) | They had no use for it beside their own queues and each host's measured latency. |
| A low cgroup weight for speculation, or a queue in the host | Not measured. A late follower is speculative while its trigger is about to arrive. |
| Forking from a running bash | Not built. Such a child has the parent's `$$`, command line and address layout, and cannot start a session. |
| Reusing PostgreSQL through its restart after a crash | Not built. It would save under half of a start, and the postmaster's heap keeps the last client's address. |
| `vmsplice` for uploads; huge pages in the upper layer | Not built. A pipe would refer to memory that the host reuses for other visits; `stat` would show the block size. |

## What remains

Lines of long transcripts are the largest part, and most of their cost is the wakeup of idle CPUs. PostgreSQL's start is about an eighth.
A guest starts the Go runtime twice to free the low PIDs, at an estimated 2 ms a sandbox.
A pool's size does not follow the rate of escalations, and it starts two sandboxes at a time. Beside other labs, pools ran empty
under `real.yaml`. The suspected cause is the kernel's lock on network configuration, which each start takes.
