# Wakeups of the front, and what removing them gains

This continues [the front's CPU time](front-cpu.md), after [commits](busy-takeover.md) and [visits](visit-store.md) were added to the data path.

## Problem

At a quarter of the peak, proxies, cheap hosts, capture nodes and agents took 475 of [600 CPU seconds](quarter-peak.md), and the goal for all roles was 380.
With the shipped settings, a session cost them about twice as much.

System calls a second of two proxies under `peak.yaml --scale 0.05 --pacing=false`, which is 106 connections, 570 exchanges and 480 upload writes:

| Call | Count | Call | Count |
|---|---|---|---|
| `epoll_pwait` | 8,000 | Sends of 1,320 log batches | 2,640 |
| Reads from attackers | 4,050 | `TCP_INFO`, for the return path | 2,000 |
| Reads of the log's acknowledgements | 3,760 | Writes to attackers | 1,750 |
| Reads of standbys' batches and acknowledgements | 3,530 | Batches to standbys, and as many acknowledgements | 1,465 |
| `futex` | 3,300 | Writes to links | 1,190 |
| Reads from links | 2,550 | Released ACKs | 270 |

Under `field.yaml --scale 0.015`, 900 connections exchanged 30,800 requests and views of 480 bytes with their visits' owners. A member that only watched
a visit repeated each of another's proposals to all five owners, which more than doubled its messages.

## Method

A trial build turned each change on or off every 250 ms, by its own bit of a hash of the time. The table has a regression of each role's CPU time
on those bits and on the generator's. The machine was an otherwise idle 32-core AMD EPYC VM. Each cell is one run of 35 or 45 s, in percent.
The standard errors are 1 to 2 points for proxies, 2 to 3 for cheap hosts, and 1 to 5 for the others. The host withheld about a tenth of the CPU time in the two runs of the peak.

| Change | Workload | Proxies | Others | Kept |
|---|---|---|---|---|
| Commits leave with the log's next batch | `peak.yaml` 0.2 | -2.7, -3.4 | | Yes |
| A cache of what a command's text decides: verification rules, and whether it is read-only | The same | -2.2, -3.3 | | Yes |
| Pooled buffers for a standby's uploads, and no second copy on a shortcut | The same | -1.5, -1.1 | | Yes |
| A member carries another's record only to an owner that lacks it after 80 ms | `field.yaml` 0.06; `real.yaml` 0.1 | +0.3; -5.1 | Switch -8; +2 | Yes |
| A visit's tasks run on the proxy's workers | The same | -3.7; -1.0 | | Yes |
| Interactive batches 3 ms apart, not 2 | `peak.yaml` 0.2 | -0.3 | Capture -13 | No: it adds delay |
| Bulk batches 10 ms apart | The same | -0.2 | None | No |
| Uploads to emulators flushed 8 ms apart, not 3 | The same | -1.7 | Cheap -2.7, agents -4.6 | No: it slows a client that waits for each write |
| A link's sender does not yield before a flush | The same | -0.8 | None | No |
| A paced handshake delays its flush by 2 ms | `real.yaml` 0.1, paced | +4.0 | Capture -4.2 | No |
| Each process confined to 1 to 4 CPUs of its own | `peak.yaml` 0.2 | -6.5 | Capture -13, cheap -9, agents -12 | No, see below |
| No thread is woken for the data path's handoffs between goroutines | `peak.yaml` 0.2; `field.yaml` 0.06 | -1.9; +4.4 | None | No |
| No thread is woken for any goroutine, unless a poll returns several | `peak.yaml`; `field.yaml`; `real.yaml` | -8.1; -10.7; -14.1 | Cheap -3 to -8, agents -2 to -12 | No, see below |

Three kept changes could not be switched, so only their former share of the profile is known:

| Change | Share |
|---|---|
| Requests and views use the codec of checkpoints, not JSON | 4.7% of proxies, 9% of agents and 10% of the switch under `field.yaml` |
| An idle connection's return path is checked every 8 s, not twice a second | 1.3% of proxies under `peak.yaml` |
| The switch reads through `netio`, with the timer slack of agents | Its monitor thread was 8% of it |

## What an event loop would gain

The last trial approximates one loop for each core. It adds 1 to the runtime's count of spinning threads, `sched.nmspinning`, which gVisor also reaches
through a link name. A goroutine that becomes runnable then stays on its waker's processor. It gains 8 to 14% of a proxy, and not the half that the goal needs.

It also lengthens the tail. The likely cause is that a goroutine then waits behind a long one, although a processor is idle. Two runs of 20 s at scale 0.2:

| | Without | With |
|---|---|---|
| Proxies, CPU s | 103 | 85 |
| Added delay at p50 and p99, ms | 3.9, 11.4 | 4.2, 14.3 |
| Risky commands at p99, ms | 23 | 144 |
| Unnoticed handoffs, of 50 | 50 | 47 |

Handoffs matter more, and the count's offset is private to one Go release. Suppressing the wakeup only at the seven known handoffs gains nothing, presumably since
timers, yields and the scheduler's own search for work then wake the same thread.

Confining threads keeps caches warm, but a confined thread cannot leave a CPU that another process or the hypervisor has taken. The run that switched both this and
the suppression had a p99 of 56 ms, against 19 in the run before it.

## Together

`peak.yaml --scale 0.25 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` ran alternately on that VM. c3c14bee also has all other work since a676a77c.
Every run was valid, with no violation. The total includes controllers and the switch, and not the generator.

| Commit | Unnoticed | Added p99, ms | Proxy | Full | Cheap | Log | Agent | Total | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|---|
| a676a77c | 18.7% | 303 | 232 | 339 | 72 | 66 | 28 | 744 | 814 |
| c3c14bee | 98.9% | 11.9 | 253 | 125 | 88 | 69 | 31 | 572 | 43 |
| a676a77c | 100% | 11.9 | 266 | 114 | 87 | 68 | 32 | 574 | 53 |
| c3c14bee | 100% | 8.2 | 251 | 113 | 87 | 68 | 30 | 555 | 5 |
| a676a77c | 100% | 14.4 | 281 | 134 | 93 | 71 | 33 | 618 | 31 |
| c3c14bee | 99.5% | 10.1 | 261 | 124 | 90 | 72 | 30 | 583 | 8 |

The first run is no comparison, because its host withheld a quarter of the CPU time. In the other two pairs, proxies fell by 6 and 7%, as the trials predict, and the total by 3 and 6%.
The older commit also waited longer for its host, so the delays show no gain for certain.

## Not built

| Change | Estimate from the profiles | Why not |
|---|---|---|
| Merging a slow upload's writes, which are 32 ms apart | 10 to 15% of the front | Its ACKs would wait as long. The attacker sees that, and a sender that paces by the round trip slows down |
| Reusing transcripts' spill files, whose new pages the kernel clears | 3% of proxies; 13% of a saturated upload | A file that lives for 30 s is written back, on the log's disk |
| Proposing only to a majority of a visit's five owners | A quarter of an upload's messages | One stopped owner would delay each write by 80 ms |
| The codec of checkpoints for a link's open request | 7% of agents | Any new field of a binding would need a new link version |

## What remains

Apart from copies and wakeups, no function has over 2.5% of a proxy. Sends to attackers, through the lab's switch and into the attacker's socket, are a tenth of it at the peak and over a quarter
of a saturated SSH exchange. Commits are still about a fifth, most of it checkpoints and the standby's copy of uploads. The goals for
CPU time, delay and `decoybench peers` are all missed.

## Wrong guesses

- **That spacing the standby's batches would gain 8%.** It gained 3.
- The first comparison ran while the host withheld half of the CPU time, and every run of the peak collapsed at both commits. It is not used.
