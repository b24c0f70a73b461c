# Peak load on separate machines

## Problem

`peak.yaml` at scale 1 should give 99.5% unnoticed handoffs and 5 ms of added delay at p99. Release 0.1.0 gave
23.7, 29.6 and 27.7%, and 143 to 228 ms, on 58 VMs. [Figures of cf83a1b](performance-of-cf83a1b.md#peak-load) has the runs after this work.

## Getting a valid run

| Set-up | Carried | Added p50 | Finding |
|---|---|---|---|
| Scale 0.1, 2 proxies, early code | all | 21 ms | Packets and wakeups dominate the profile; see [the data path](data-path.md) |
| Scale 1, 4 switch hosts, 1,500-byte packets | 19% of the bytes | 188 ms | The VMs' tunnel process saturated on the switch hosts |
| 12 switch hosts and a public MTU of 40,000 | 96% | 41 ms | Valid. The two changes were not measured apart |
| The same with 200 Mbit/s of bulk | all | 12 ms | 72.5% unnoticed |
| Full bulk, after flush spacing and earlier followers | 98-100% | 30-32 ms | |

## The network's own limits

A 64-byte echo between AMD EPYC VMs, whose network is a user-space tunnel. The sender has 4 cores.

| The sender also sends | Its busy cores | Round trip, p50 ms | p99 ms |
|---|---|---|---|
| Nothing | | 2.1-2.9 | 3.2-4.8 |
| 1.2 Gbit/s in 512 KiB writes | 0.4 | 2.1-3.1 | 4.2-6.9 |
| 1.2 Gbit/s in 32 KiB writes | 1.0 | 2.3-2.6 | 5.4-6.7 |
| 8,000 small writes a second | 1.1 | 2.5-3.0 | 7.2-9.3 |
| A proxy's share of the peak | 2.8 | 2.0-7.7 | 6-37 |

An exchange has two such round trips in sequence, and the checker subtracts only the fastest handshake, about
1 ms. So 5 ms at p99 is out of reach here even when idle. Packets cost more than bytes: a proxy moves 25,000 a
second and 1.7 Gbit/s, and the hypervisor then charges its VM 94 to 99% of four cores.

## Changes

Scale 0.2 on the same 15 VMs, 50 s measured, unpaced, 162 escalations. Each row is one run and adds to those above.
Rows also contain unrelated commits, and a VM's speed drifts, so only the last column supports a change.

| Change | Unnoticed | Added p99 ms | Its own effect |
|---|---|---|---|
| cb0fadc | 67.5% | 96 | One slow decoy host had a p90 of 94 ms, the others 22 to 28 |
| Reno instead of BBR, in every namespace | 74.7% | 50 | Not separable. In a later pair, the median time to the second sync above its minimum fell from 6.3 to 4.6 ms. The product sets it only between nodes |
| [Forecast and reservation](forecast.md); slow hosts avoided | 82.1% | 67 | First-command p50 from 21 to 11 ms. The avoidance was not measured by itself |
| File transfers replayed in batches; tiers on separate VMs | 82.7% | 61 | No visible gain, and it added twice the proxy's allocations by rereading spilled entries |
| [Links](packets-and-wakeups.md) and [workers](exchange-cost.md) | 81.5% | 53 | |
| Upload buffers reused; batches end before the transcript spills | 81.5% | 50 | A collection every 19 s instead of every 2 s. The slowest handoff fell from 91 to 39 ms |

Splitting each exchange by host and direction found the first and last of these; profiles were flat. In the last
run one proxy VM had a p90 of 15 ms, and a slower and busier one, which also had `GOMAXPROCS=2`, 32 ms.

At scale 1, hashed subsets gave capture nodes between 4 and 21 MB of evidence, and four of 20 disks filled. Those
two runs had 66.7% and, paced, 55.8% unnoticed with 0.24% of sessions flagged. Proxies now space their subsets by
their index, which left the disks 69 to 88% full instead of 56 to 100%.

The guess that full disks had caused the flags was wrong. Uploads still timed out afterwards, all on the slowest
proxy VM, at about 30 kB/s each. That VM probably cannot carry its share, so open-loop uploads accumulate on it.
Whether its tunnel or the writer's 4 MiB in flight is the limit was not determined.

## Failures

- **Idle-priority busy loops**, to keep vCPUs from halting, gave 6.8% unnoticed.
- **Proxies pinned to four cores of an 8-core VM** gave 86.4 and 92.6%. The echo still took 3 to 7 ms, so the
  tunnel is a limit apart from the VM's CPU.
- **`GOMAXPROCS=2`** lengthened a collection from about 120 ms to 170-420 ms.
- **Six full hosts** instead of ten saturated at scale 1: 38.6%, and first-command handoffs waited up to 3.7 s for
  a sandbox. The hold timeout does not bound that wait, because it follows the commit.
- **Two kernel versions** among the full hosts made `uname -a` diverge, and 238 handoffs were correctly refused.
- **The first run at scale 3** lacked RSA keys. Proxies computed them under load, handshakes timed out, and the
  rate was 74.7%; one switch VM was also starved by its host and was replaced. That run reported 174 late syncs. An
  unsampled connection had reused a sampled one's ports a second after it closed, the checker merged their
  records, and that falsified its clock offsets. The corrected checker finds none in the same evidence.
- **The paced run of the final code reported two violations**, both for one session "not in the log". About 40
  sessions of one attacker VM timed out within a minute, for a reason not found, and this one was accepted 11.1 s
  after its start. The reducer kept only connections accepted within 10 s, so it dropped the journals and the
  records on the two nodes with the connect record. Its other records, with the handoff's commit, are in the
  evidence and match the client's checksums. The dropped copies could not be checked. The limit is now 30 s.

## Scale

From scale 1 to 10, proxies use 12% more CPU per session and agents 30% more, and switches 63 times as much in
total. Each switch probes each proxy, and each proxy keeps a link to each agent that has a full machine. At scale 10
that is an estimated tenth of a proxy's packets. Whether it or contention among 286 VMs lowered the rate is not known.

## Not tried

- Chain replication of uploads would cut a proxy's output from four copies to three.
- Steering by proxy load would spare a slow VM, but switches would no longer agree on a flow by hash alone.
- Sharing probe results among switches, and locating retained slots without a link to every agent.
- Keeping ready sandboxes for claimed slots when a host is saturated.
