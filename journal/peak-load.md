# Peak load on separate machines

## Problem

`peak.yaml` at scale 1 should give 99.5% unnoticed handoffs and 5 ms of added delay at p99. It gives 24 to 30%
and 143 to 228 ms; [performance](../docs/performance.md#peak-load) has the three runs.

## Steps

| Set-up | Carried | Added p50 | Finding |
|---|---|---|---|
| Scale 0.1, 2 proxies, early code | all | 21 ms | Packets and wakeups dominate the profile; see [the data path](data-path.md) |
| Scale 1, 4 switch hosts, 1,500-byte packets | 19% of the bytes | 188 ms | The VMs' tunnel process saturated on the switch hosts |
| 12 switch hosts and a public MTU of 40,000 | 96% | 41 ms | Valid. The two changes were not measured apart |
| The same with 200 Mbit/s of bulk | all | 12 ms | The loaded round trip is still 3 to 6 ms a hop |
| Full bulk, after flush spacing and earlier followers | 98-100% | 30-32 ms | |

## Bottleneck

A proxy receives 300 Mbit/s and sends about 1,200: two log copies, the primary and a follower. That is 20,000 to
30,000 packets a second. The proxy uses 1.35 cores for it and the VMs' tunnel another 1.4. The median smoothed
round trip on a proxy's sockets was 5 to 20 ms. An exchange needs two round trips in sequence, and a handoff on
the first command three, so these machines cannot meet the goal with this design. The same code adds 1.5 ms at
p50 on one VM at scale 0.02, but its p99 of 11.5 ms misses the goal there too.

Such latency can also set off the overload detector, which may explain why a quarter of the votes lacked
a third decoy. That was not checked.

## Not tried

- Slots leased and greeted in advance would save a round trip for a quarter of the handoffs.
- A proxy still receives about 12 packets for each exchange when there is little bulk traffic.
- An upload goes to both the emulator and the follower, and its follower waits for each 32 KiB write.
- Scales 3 and 10. They would have measured the same tunnel.
