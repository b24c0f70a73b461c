# The log on the proxy's machine, and routing around slow machines

## Problem

On 224 cores, cf83a1b had 61 to 73% unnoticed handoffs. With proxy, capture node and emulators sharing 4-core VMs, and
no code change, a third of the peak had 96.0% of 371 (old scoring). Those VMs ran at up to 97% of their allowance.

All figures are from AMD EPYC VMs whose network is a user-space tunnel, with a public MTU of 40,000, unpaced.

## Roofline

A front machine with a thirtieth of the peak: 270 exchanges, 47 connections and 11.5 MB of uploads a second.
Each column is one 2 s capture on one machine; the second is halved from a machine with twice the load.

| Packets a second between machines | Local log copy only | With a local primary and deferred frames | Least possible |
|---|---|---|---|
| Attackers | 4,400 | 3,000 | 3,000 |
| Cheap decoys | 5,700 | 700 | 60: two voters for 15 risky inputs |
| Full machines | 1,800 | 600 | 350: 190 of uploads, and a reply each 15 ms |
| Log, sent and received | 4,800 | 1,800 | 1,300: 380 of uploads, and 170 batches each way |

The attackers' row differs only by the time in the run. The tunnel and its interrupts took 1.7 cores for 17,000
packets, so about 100 µs each. An upload now leaves the proxy twice, for the second copy and the follower, not four times.

ICMP from an idle VM to loaded ones took 2.0 ms at p50 and 5 to 8 ms at p99. Two round trips less the idle one put the
least added delay near 2.7 ms. The checker's floor, which is echoed by processes, is 4.6 ms, and an exchange adds 5.9.

## Each change by itself

Separate runs could not resolve these: a VM's speed drifts by more than any of them. A trial build therefore switched
each change on or off every second, by independent bits of a hash of the time, in one run. Cells are off, then on.
CPU and packets are per front machine. Differences under 0.2 ms at p50, 2 ms at p99 and 0.05 cores are noise.

Scale 0.33 on 4-core front machines, 170 s, 45,000 exchanges:

| Change | p50 ms | p90 ms | p99 ms | Cores | Packets/s | Kept |
|---|---|---|---|---|---|---|
| One copy on the proxy's machine | 6.20, 5.63 | 13.9, 12.4 | 27.6, 25.1 | 2.43, 2.39 | 11,250, 10,400 | Yes |
| Flush only for a reply or a held ACK | 6.11, 5.64 | 13.3, 12.8 | 26.6, 25.7 | 2.41, 2.40 | 10,950, 10,630 | Yes |
| 8 batches in flight, not 4 (measured as no limit) | 6.05, 5.74 | 13.4, 12.8 | 26.5, 26.1 | 2.40, 2.41 | 10,590, 10,940 | Yes |
| Interactive batches stay on one node | 6.00, 5.76 | 13.2, 13.0 | 25.4, 26.8 | 2.44, 2.38 | 11,060, 10,550 | Yes |
| Bulk batches 4 round trips apart | 5.89, 5.85 | 12.9, 13.3 | 25.0, 27.3 | 2.44, 2.36 | 10,980, 10,570 | Yes |
| Resend after a margin of 2 ms, not 8 | 5.89, 5.86 | 13.3, 12.9 | 26.2, 26.3 | 2.41, 2.40 | 10,700, 10,860 | Yes |
| No spacing of interactive batches | 5.83, 5.93 | 13.0, 13.1 | 26.2, 26.3 | 2.39, 2.43 | 10,450, 11,180 | No |

Scale 1 on 8-core front machines, 130 s. None was kept, and the one-line trials were not committed.

| Change | p50 ms | p90 ms | p99 ms | Cores | Packets/s |
|---|---|---|---|---|---|
| Every interactive batch to three nodes | 5.89, 5.51 | 12.2, 11.0 | 22.6, 20.3 | 3.29, 3.47 | 16,550, 20,190 |
| Roles pinned to four of the eight CPUs | 5.58, 5.79 | 11.3, 11.8 | 20.9, 21.5 | 3.56, 3.22 | equal |
| Two processors for a capture node | 5.71, 5.68 | 11.6, 11.6 | 21.7, 21.0 | 3.42, 3.36 | equal |
| Bulk batches 5 ms apart | 5.69, 5.69 | 11.6, 11.6 | 21.6, 21.0 | 3.34, 3.43 | 18,200, 18,660 |

Only a handoff's commit goes to three nodes. That, and reusing the connections of repair's status requests (up to 32 TLS
handshakes a second on each node before), were not measured alone.

Scheduling, switched the same way:

| Setting | Front machines: p50, p90, p99 ms | Full hosts, for their exchanges |
|---|---|---|
| Default | 6.5, 12.5, 27 | 7.3, 14.5, 33 |
| Nice -10, also for the autogroup | 6.5, 12.3, 25 | **6.6, 12.4, 29** (kept) |
| A 100 µs slice | 6.7, 13.3, 27 | 6.9, 14.3, 45 |
| Real-time | 12.0, 23.1, 58 | 7.1, 16.2, 78 |

Real-time priority had helped on one machine. Here it probably starves the tunnel's process.

## The tail is a few bad machines

The wrong guess was that uploads fill the tunnel's queues. Misses were concentrated instead, and moved between runs.

- About one VM in eight has 1 to 2 cores of steal time for minutes. One such proxy of five had a p99 of 70 ms against
  21 to 34, at an ordinary utilization. Steering by utilization ignored it.
- Steering by mean log latency cut its traffic, but then its latency fell and it won much of it back. The stolen
  share of CPU time does not depend on load, so it is now part of the load that proxies and full hosts report.
- Other VMs have no steal time, yet stall for 60 ms every few seconds, also with a bare echo. Two such full hosts had 56
  of 114 misses. Means hide that, so both proxies and hosts are ranked by the root mean square of their latency.
  Those two then had 17 of 78.

| Run at scale 1, 224 cores | Measured | Unnoticed | Added p99, floor's p99 |
|---|---|---|---|
| Mean latency and steal time. Two attacker hosts were starved | 60 s | 92.8% | 49, 39 |
| Three attacker and three front VMs replaced; the trial build, started 40 s late | 130 s | 95.3% | 21, 20 |
| Root mean square | 300 s | 98.5% | 19, 15 |

The floor differs between the rows, so they do not isolate the last change.

Earlier runs at scale 0.33 had 95.7, 81.7, 70.8, 80.9, 92.5, 88.7 and 94.9%. In the second and third, one slow full host was
saturated before slots were reused. The last three mixed full hosts of 4 and 8 cores, whose `lscpu` then diverged.

## Reported violations

| Count | Cause, from the raw records |
|---|---|
| 4 | A voter was sent a terminal's keys before its prompt, so its journal filed each reply one command late. Terminals are replayed in lockstep again. |
| 6 late syncs | A voter's journal listed two pipelined commands in the order of their replies. The checker paired them with the wrong inputs, which moved a clock offset by 75 ms. With matching commands only, the same evidence has none. |
| 38, same run | The lab started 40 s late, and the reducer keeps only connections within 30 s of their schedule. The three sessions examined were 32 to 37 s late. Their records were dropped, so they are unchecked. |

## More cores do not remove the tail

| Whole peak, unpaced unless stated | Commit | Unnoticed | Note |
|---|---|---|---|
| 440 cores | 2f98b4e | 99.49% of 4,935 | Invalid: an attacker's VM was lost with its evidence |
| 440 cores | 2f98b4e | 99.49% of 5,123 | 26 misses, where 25 pass |
| 504 cores | fb7b740 | 99.20% of 5,125 | 41 misses on 23 proxies; three proxies had a p99 over 130 ms |
| 224 cores, paced | 237783a | 98.82% of 5,090 | The lab was ready 22 s into the warm-up |

Two other attempts were aborted, for a lost VM and a late start. The 504-core run first showed 8,613 violations, because
nine hosts' evidence had been left out of the merge; with it there are none.

The misses that remain are spread over proxies and full hosts, and most of those examined took 20 to 40 ms. The floor's
own p99 is 15 ms. Not built: sending a trigger to two full hosts, which would hide one machine's stall.
