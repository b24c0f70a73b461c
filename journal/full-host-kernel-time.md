# The kernel time of full hosts

## Problem

On [96 cores](peak-on-96-cores.md), four full hosts saturated first, two thirds of it in the kernel, and their processes accounted for only 18 of 32 cores.
Every earlier profile had followed the hosts' own processes, and so had left out the kernel's workers.

Local figures are from 20 cores of a 32-core Intel Xeon VM on Linux 7.3. Other labs kept its load average at 80 to 320, and shared its kernel's locks.
Counts are reliable. Times are high, and differences under 20% are noise.

## Where the time goes

One profile of one of twelve full hosts (8 cores, five machines each) at scale 1, before the changes below. The host was 39% busy.

| Part | Share of the busy time | Share of the page faults |
|---|---|---|
| Decoy host and agent | 28% | |
| MariaDB | 13% | 24% |
| Guests and launchers | 12% | 7% |
| bash | 10% | 29% |
| PostgreSQL | 10% | 22% |
| `sftp-server` | 3% | 3% |
| The VM's own tunnel and memory monitor | 11% | |

Across those parts, wakeups and context switches take about 16%, page faults 8%, and the first touch of new pages 5%. No other symbol has 2%.

| Unit | Processes | Page faults | System calls | CPU, ms |
|---|---|---|---|---|
| A sandbox's start and end | 1, which executes twice | 530 | 2,000 | 14, without its teardown |
| A PostgreSQL start, besides | 10 | 4,300 | 4,000 | About 40 |
| A MariaDB start, besides | 2 | 9,300 | 6,500 | About 145, now 105 |
| A reset with the next binding | 0 | 20 | 1,200, in the guest | Not timed |
| `bash -c 'uname -a'` | 1, which executes twice | 180 | 170 | [3 to 4](slot-data-path.md) |
| A replayed line of a terminal | 0 | 0 | 125 in bash | [1.2](late-replay-cost.md), mostly wakeups |

Idle slots cost little. A guest does not wake, MariaDB wakes 5 times a second for 0.13 ms in all, and the scan of limits took 3% of the host process.
The host process switches 1,900 to 3,200 times a second at scale 0.05, up to a third of that for the runtime's monitor thread, which does not grow with the load.

**Roofline.** At scale 1, with today's speculation, the unmodified programs need an estimated 4.5 cores here. The rates are those of scale 0.05 times 20:
each second, 16 PostgreSQL and 10 MariaDB starts (2.1 cores), 350 commands (1.4), 4,600 lines at an assumed 0.15 ms in bash (0.7), and uploads (0.3).
The twelve hosts' processes used 12.4 cores. Replaying only the sessions that escalate would need about a quarter of either figure.

## One sysfs for each sandbox

Starts stalled for up to 6 s, on all hosts of the machine at once, and their tasks waited for the RTNL lock. A profile of the whole machine showed its holder:
`cleanup_net` used 74% of a core, nearly all of it in `ilookup` below `__kernfs_remove`. For each removed file of a network device, this kernel searches
for an inode in every sysfs superblock, and each sandbox had one. So a teardown took time in proportion to the number of sandboxes, under a lock that each start needs several times.
The cost also grows with the chains of the inode hash, which here had 65,536 buckets for up to a million inodes.

| Option | Result |
|---|---|
| Bind one sysfs into all sandboxes | Locks and inotify events would pass between them. |
| An overlay on one sysfs | Built. The kernel refuses to stack on sysfs. |
| Mount it at the claim | Not built. Retained slots would keep theirs. |
| Mount it when a command names `/sys` | Not built. An uploaded program would find it empty. |
| A copy in a tmpfs | Not built. Each host would read 30,000 files at its start. |
| **Relay one sysfs through the existing FUSE server** | Chosen. Each sandbox has its own inodes, and mounts a real sysfs only with its `eth0`, which no slot of `peak.yaml` needs. |

Sandboxes were started and closed for 6 s beside 300 idle ones, alternately. Other labs' namespaces are in the second row too.

| | Before | After |
|---|---|---|
| A start and close, ms | 268, 507; the third run had not filled its pool after 150 s | 34, 52, 470 |
| CPU of `cleanup_net` for each sandbox, ms | 63, 39 | 6, 10, 26 |

The last run directly followed the killed one, whose sandboxes were probably still being removed.

**This was 0.5% of the profile above**, whose host had five machines. The four saturated hosts had three times the sandboxes and three times the teardowns,
and waiters spin on that lock, so it may explain more there. That run was not repeated.

The price is a slower listing. `find /sys` took 1.1 to 2.3 s on the loaded machine instead of 0.1 to 0.3, for two requests in each of 5,000 directories.
A new slot's first `lscpu` took 11.1, 12.3 and 9.9 ms at the median, against 9.2, 12.6 and 10.1. `fstatfs` shows FUSE, and `poll` on an attribute returns at once.

## MariaDB's certificate authorities

Without `ssl-ca`, MariaDB parses the image's public authorities at each start. That option would show in a variable, so the environment names an empty file instead.

| A start and close, three alternating runs | Before | After |
|---|---|---|
| CPU, ms | 148, 168, 169 | 117, 120, 122 |
| Page faults | 9,865, 9,850, 9,872 | 9,691, 9,684, 9,583 |

## Both changes in a lab

`peak.yaml --scale 0.05 --pacing=false --warmup 65s --duration 45s` ran alternately on 5cf5aeb6, without and with them. All runs were valid, with no violation.

| | Before | After |
|---|---|---|
| CPU seconds of full hosts | 31.8, 24.7, 36.2 | 30.2, 32.5, 34.5 |
| Their page faults, thousands | 669, 371, 763 | 559, 555, 834 |
| Unnoticed handoffs of about 27, % | 85, 96, 79 | 69, 81, 74 |
| Full-machine cost | 4.3, 4.4, 4.5 | 4.6, 5.0, 4.7 |
| Added delay of ordinary exchanges at p95, ms | 51, 16, 55 | 88, 84, 95 |
| Load average | 164, 135, 248 | 128, 170, 325 |

**This shows no gain, and the rate was lower in each pair.** Ordinary exchanges, nearly all of which use no full host, were also slower, so the other labs probably decided
the result: slow replies raise the debts, and so the replays. Single earlier runs, at a load average under 90, took 19.4 s with 100% before, and 21.1 s with 96% after.
The comparison needs an idle machine. At this scale the teardowns are few, and `cpu_s` omits the kernel's workers.

## Waiters of an overloaded pool

Each slot went to the oldest waiter, just before its timeout, and each waiter added a concurrent start. The newest now goes first, and starts are bounded by the cores.
In one run each, `visits.yaml` with 240 sessions on four cores completed 471 of 756 handoffs instead of 192.

## Wrong guesses

- Joining cgroups was suspected of the stalls, since it waits for RCU under a lock that forks need. It costs 1.4 ms a start, and no sampled task waited there.
- The long time slice of speculative slots was suspected of delaying the holder of the RTNL lock. No sampled holder had it.
- The first profile gave the databases half of the CPU time and three quarters of the faults. At scale 0.05, the forecast is still learning after 65 s, and stalled starts had made the pools grow.

## What stands in the way

| Item | Measurement | Why it stays |
|---|---|---|
| Database servers for sessions that never escalate | In the last 50 s of a run at 5ebcfcab, 82 database followers for 2 escalations | A login and a replay take 20 ms, so they cannot begin at the trigger. A used server [is never reused](bugs/journal-28.md). |
| A follower that opens as its client leaves | In that run, 13 of the last 34 MariaDB followers lasted under 40 ms | The forecast's idle timeout can be shorter than the client's close. A longer one would spend the time for the replay. |
| MariaDB's start | It touches 57 MB, copies 9 MB of files, and spins for 12 ms to measure its clocks | Smaller buffers would show in its variables. |
| PostgreSQL's start | Dynamic linking has 15%, and its forks and exits about a quarter. Its executable has a tenth of the faults | Preloading it could gain no more than that tenth. |
| Lines of long transcripts | 230 a second at scale 0.05, each with its own round trip through the pty's kernel worker | Sent ahead, a line would be echoed in another way. |
| A sandbox's start | Its second runtime, cgroups, seccomp filter and baseline take 0.5 to 1.4 ms each | At 40 starts a second, each is under 0.5% of the total. |
| Removing a memory cgroup | About 3 ms beside 1,000 sandboxes: the kernel visits every superblock | Reusing cgroups was not built. |
