# Where the time goes at the whole peak

## Question

At scale 1 on machines that are not saturated, which stage of a handoff takes its 20 ms, what do the machines do meanwhile, and what fails first
under more load? One 32-core machine carries a quarter of the peak, and loopback hides sequential round trips. [96 cores](peak-on-96-cores.md) are
overloaded, so this uses the 224 cores of release 151484b's measurement.

## Method

`peak.yaml` at scale 1, whole and with pacing: 20,000 sessions, 3 Gbit/s, 300 s measured, with its burst and its proxy kill. `--sample-share 0.01 --public-mtu 40000`.
Sixteen front machines (proxy, capture node, cheap decoys), twelve full hosts and eight hosts for attackers and switches were 8-core AMD EPYC VMs. Their network is a user-space tunnel
with an idle round trip of 2 ms, and their speed varies twofold. No starved VM was replaced. Stages are the report's `handoff_delay`. Machine time is from `/proc`, every 2 s.

Each column is one valid run with no promise violation. **The two ran on different VMs, and the second set was slower,** so compare each with its own limit. The first had 15 s of profiling on two machines.

## The table

| | 90357fc8, before | e4d91d46, after |
|---|---|---|
| Unnoticed handoffs (goal 99.5%); within 150 ms | **69.2%** of 5,069; 98.4% | **50.2%** of 5,110; 98.5% |
| **A handoff's added delay, p50 and p99, ms** | 15.1, 214 | 20.0, 194 |
| A bare echo over two hops, p50 and p99 | 5.3, 137 | 7.9, 99 |
| The limit on an idle network: two round trips and a sync | 4.1 | 4.1 |
| The limit at the echo's loaded round trip | 9.0 | 12.9 |
| Median ÷ loaded limit; ÷ idle limit | 1.7; 3.7 | 1.55; 4.9 |
| **Stages, p50 and p99, ms** | | |
| From the client to the proxy | 1.5, 101 | 2.3, 37 |
| From there to the full machine, with any replay | 2.3, 21 | 2.6, 53 |
| Service beyond the command's usual time | 0.0, 13 | 0.0, 11 |
| From the reply to the client, with log and standby | 11.0, 115 | 14.9, 114 |
| **Each machine's median handoff, ms: half of them, 90%, the last** | | |
| Proxies | 15.2, 17.6, 20.5 | 20.3, 24.1, 25.6 |
| Full hosts | 15.0, 16.2, 17.1 | 19.5, 23.9, 75.8 |
| **The same for each machine's p99** | | |
| Proxies | 228, 519, 526 | 137, 349, 895 |
| Full hosts | 200, 434, 475 | 144, 330, 378 |
| **A front machine's 8 cores** | | |
| Computing: user and system time without the tunnel | 26% | 29% |
| Sending: the tunnel's process and interrupts | 15% | 15% |
| Idle with disk I/O pending | 2% | 2% |
| Withheld by the hypervisor; on the worst machine | 10%; 24% | 17%; 37% |
| Idle | 46% | 36% |
| Time in which some task waited for a CPU; for the disk | 19%; 4% | 25%; 5% |
| Sent Mbit/s; packets a second, both ways | 600; 13,700 | 609; 12,600 |
| **A full host's 8 cores:** computing, sending, withheld, idle | 20%, 4%, 8%, 69% | 20%, 3%, 7%, 71% |
| **Cores of all roles,** without attackers and tunnels | 50.2 | 54.5 |

A handoff needs three round trips in sequence: to the attacker, to the full machine, and to the log and the standby at once. The score subtracts the first one's idle time.
The echo takes two, less the same 2 ms, so the loaded limit is 1.5 × (echo + 2) − 2 + 0.1 for the sync. It is optimistic, since it adds medians. For CPU time, the estimate of the least is
18 cores with today's speculation, and 5 without any waste.

## What it shows

**The machines mostly wait, and for each other.** Three quarters of a median handoff lie after the full machine's reply. That stage is two one-way hops and one commit. [Timed inside the proxies](commit-latency.md),
a commit took 6.9 ms at p50 on the first VMs, and 5.0 without the standby. The disk is not the cause. Nor is the replay: only 72 of the final run's 2,545 misses had a follower that was still opening or replaying at the trigger.

**The last ones were last because of a slow machine.** Of the slowest 1% (51), 38 lost most of their time after the reply, 12 before the full machine, and 1 before the proxy. Nine had a late follower, four fell
into the proxy's outage, and none into the burst. Twenty-nine were on two proxies, from whose VMs the hypervisor withheld 2.3 and 2.8 cores. The slowest full host had 1.1 cores withheld, and got only 13 handoffs.

One handoff failed. Its session had been sent an injected giveaway as a vote's fallback, which no full machine reproduces. Outside the sample, the proxy's kill reset about 510 connections, nearly all before their
login. Around 140 s, 78 others were refused, as admission does after its wait. Fourteen Modbus exchanges passed their timeout: two at the kill, and twelve that were a connection's first. One further reset is unexplained.

## Against the release, on the same VMs

Unpaced, `--sample-share 0.05`, with 70 s of warm-up and 40 to 60 s measured. Each pair ran back to back, once, so each ratio is one sample. All were valid, with no violation.

| VMs | Commit | Echo, p50 | Command, p50 | Handoff, p50 | Unnoticed | Cores: proxies, full hosts, all |
|---|---|---|---|---|---|---|
| First | 8d213c5 | 4.2 | 6.6 | 9.7 | 90.2% | 16.7, 20.3, 55.0 |
| | 90357fc8 | 5.0 | 10.5 | 14.9 | **71.0%** | 20.8, 12.9, 51.5 |
| Second | 8d213c5 | 9.0 | 11.8 | 19.6 | 52.7% | 18.7, 24.7, 63.2 |
| | bfac338a | 8.7 | 17.8 | 22.9 | **40.4%** | 22.8, 16.1, 58.3 |
| Third | 8d213c5 | 8.0 | 11.6 | 16.9 | 63.5% | 18.0, 21.5, 58.8 |
| | e4d91d46 | 7.9 | 15.3 | 19.8 | **51.2%** | 22.5, 14.5, 55.8 |

**On a real network the final code is slower than the release.** The gap in a handoff's median fell from 54% to 17%, by [removing a round trip](field-regression.md) and by [pipelining commits](commit-latency.md).
What remains is mostly the price of busy sessions that survive their proxy. One machine shows the opposite order, since loopback has no round trip.
The release's own rate fell from 90% to 53% with the VMs alone, so none of these figures compares with 151484b's 98.5%, whose echo took 15 ms at p99 after starved VMs had been replaced.

## More load

bfac338a on the second VMs, with pacing, once each.

| Load | Result | Cores |
|---|---|---|
| `real.yaml` at scale 1: 99 handoffs a second with visits, 50 s | Valid, with no violation or failed session. 36.6% unnoticed and 99.4% within 150 ms, at a median of 23.7 ms over an echo of 9.8. A vote's p95 was **231 ms** | 51.8, of which agents 10.0 |
| `peak.yaml` at scale 2, 40 s | Overloaded and invalid, with no violation. It carried 69% of the exchanges, or about 1.4 times the peak. Admission refused or flagged 26% of the sampled sessions. Of 939 handoffs, 97% took under 150 ms | 88.0, of which proxies 34.2 |

The front machines give way first, at 4.6 busy and 1.2 withheld cores of 8.

## What stands in the way

1. **These VMs.** The echo alone passes 20 ms more often than once in twenty, with one hop fewer than a handoff. No protocol reaches 99.5% here unless it sends everything over two paths.
2. **The standby has no substitute when it stalls,** unlike a capture node. [The options](commit-latency.md#what-remains) each change the takeover protocol.
3. **The front costs 42 cores.** Its profile is flat, and 60% of its busy time is in the kernel. Uploads leave a proxy once more than in the release.
4. **Full hosts use 12 cores for an estimated 4.5,** mostly on [followers that never escalate](full-host-kernel-time.md).
