# The peak on 96 cores

## Question

Does `peak.yaml` at scale 1 reach 99.5% on separate machines with 96 cores in all, and if not, which role or link saturates?
One 32-core machine cannot answer that: it carries a quarter of the peak, over loopback. The visit store and the commits to a
standby have also never crossed a real network, where each packet costs about 100 µs of a tunnel's CPU time.

## First attempt, 6909c640

Nine front machines (proxy, capture node, cheap decoys; three also a controller) and three full hosts, all AMD EPYC VMs of 8 cores, with eight
more for attackers and switches. Unpaced, with `--public-mtu 40000`, and too short for the workload's burst and fault. One run each.

| Scale, measured time | Valid | Unnoticed; within 150 ms | Violations | Added p99, ms | Cores: proxy, log, cheap, agent, full | Full-machine cost |
|---|---|---|---|---|---|---|
| 1, 90 s | No: 86% of the exchanges | 0%; 19% of 1,524 | 0 | 748 | 18.6, 4.3, 5.6, 2.1, 13.2 | 7.0 |
| 0.5, 60 s | Yes | 31%; 97% of 457 | 0 | 99 | 11.6, 3.2, 3.5, 1.8, 10.5 | 7.4 |

These runs do not answer the question. The hypervisor withheld 2 to 4.6 of the 8 cores from a third of the VMs, and from different ones in each run.
At scale 0.5 the bare echo took 11 ms at the median and 74 ms at p99, so the network alone spent the 20 ms of an unnoticed handoff.

They do show three things.

- No promise broke, with the visit store and commits on a real network, and with 168 moves of sessions between overloaded proxies.
- The three full hosts saturate first: at scale 1 they had no idle time and a load average of 177. At scale 0.5 they used 10.5 cores, where one
  machine's figure predicts 5.6. Their profile is flat: the host's process 25% of the busy time, bash 17%, the sandboxes' first processes 14%, MariaDB 7%.
- A front machine sends 11,000 packets a second at scale 0.5, and its tunnel takes 0.8 cores for them.

## Second attempt, 1b30dcb8

Eight front machines and four full hosts, since the full hosts had saturated first, and six machines for attackers. In this commit busy full hosts
[skip unlikely replays](steady-state.md), and saturated proxies admit less. Five busy loops showed at most 0.4 cores of steal time beforehand.

| Scale, measured time | Valid | Unnoticed; within 150 ms | Violations | Added p99, ms | Cores: proxy, log, cheap, agent, full | Full-machine cost |
|---|---|---|---|---|---|---|
| 1, 70 s | No: 88% of the exchanges | 0%; 43% of 1,223 | 0 | 3,470, with the wait for admission | 17.2, 3.8, 5.1, 2.1, 18.1 | 7.9 |

**96 cores of these VMs do not carry the peak.** The echo took 19 ms at the median and 139 ms at p99.

- All four full hosts were saturated again, two thirds of it in the kernel. Their VMs were busy or stolen for 31.6 cores, of which the hosts' processes account for 18.1.
  The lower speculation did not lower the full-machine cost. One machine's figure predicts 11 cores. Page faults may cost more here, where the hypervisor reclaims memory; that was not measured.
- Six front machines used 5.0 to 5.7 of their 8 cores, about 1.5 of them for the tunnel. The hypervisor withheld 4.4 cores from one of the other two, and steering took its load away.
- 4.4% of the sampled sessions were flagged, most of them refused by admission.

The next question is where the full hosts' kernel time goes at scale 1. Until that falls, they need more than 32 cores.

## Power losses on separate machines

Only separate machines can drop unsynced writes, so the same cluster ran `visits.yaml --scale 2 --duration 120s --cells 2` with these faults instead of its own. One run, with the shipped defaults.

| Fault | Sessions there | Failed | Others that failed |
|---|---|---|---|
| One front machine in each cell loses power, a second apart, for 6 s | 18 | 0 | 0 |
| A front machine is cut off for 10 s | 8 | 0 | 0 |
| A full host, which is also an owner of visits, loses power for 5 s | 6 | 6: [journal-1](bugs/journal-1.md) | 0 |

The run was valid, with no violation in 5,196 logged exchanges, 836 reads of state and 81 moves. Only 60% of its 543 handoffs were within 20 ms, and 99.8% within 150 ms.
The cluster was nearly idle, and the echo took 4.4 ms at the median. A handoff in a visit took 17.7 ms, so it has about four round trips in sequence, which loopback hides.
