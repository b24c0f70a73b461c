# Soak

One attempt at a one-hour soak: `peak.yaml` at scale 0.02 without its fault, with the whole lab on an 8-core VM
and each node sampled once a minute. It shows 39 flat minutes, not the hour.

| | Minute 10 | Minute 20 | Minute 30 | Minute 60 |
|---|---|---|---|---|
| Proxy: sessions | 214 | 209 | 201 | 727 |
| Proxy: MiB, descriptors, goroutines | 370, 261, 487 | 377, 254, 445 | 350, 248, 414 | 960, 759, 1,859 |
| Agent: MiB, descriptors, goroutines | 326, 39, 543 | 327, 39, 540 | 340, 39, 465 | 285, 33, 1,977 |
| Agent: full slots | 26 | 27 | 20 | 91 |
| Capture: MiB, descriptors, goroutines | 61, 21, 38 | 61, 21, 38 | 63, 21, 38 | 138, 11, 22 |

The run was sized wrongly. The log grows by about 0.9 GB a minute and the VM had 25 GB free, so the capture
nodes ran out of space and refused writes, as designed. Sessions piled up from minute 40 and were still
there at the end. The likely cause is that a session which waits for the log does not notice that its attacker
has left, and so keeps its slot. That was not confirmed, nor was recovery after freeing space.

A repeat needs 60 GB, or less bulk traffic.
