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
