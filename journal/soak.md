# Soak

## First attempt

An attempt at a one-hour soak: `peak.yaml` at scale 0.02 without its fault, with the whole lab on an 8-core VM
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

## Sessions that wait for the log

The guess was right, but only part of the cause. A session that waits for capacity does not read its socket, so it misses a
reset. One goroutine now polls the TCP state of waiting sessions, which costs two atomic stores per wait. Under load that freed
few slots. The likely reason is that a client's FIN stays behind the data that the gate does not acknowledge. A
timeout of 2 minutes ends those sessions.

`peak.yaml` at scale 0.02, with two of three capture nodes down from 60 to 260 s. Each cell is sessions, then full leases.

| | 60 s | 180 s | 240 s | 270 s |
|---|---|---|---|---|
| `cb0fadc` | 358, 83 | 177, 86 | 140, 86 | 392, 95 |
| `00b8f15` | 362, 83 | 174, 81 | 4, 4 | 399, 39 |

Neither lost an acknowledged byte. Nor did runs that filled a tmpfs, which were back at 400 sessions 30 s after it
was enlarged. One of those exposed a [bug in the standby](hung-primaries.md#what-went-wrong). A first try also filled the disk of the decoys'
journals, and its 3,175 violations were missing journal entries.

My first regression test passed without the fix, because 12 uploads do not reach the backlog limit. Its build now lowers that limit.

## The hour

`workloads/soak.yaml` has an eighth of the bulk traffic and wrote 11 GB. No resource grew:
[the result](#result) have the figures. Other runs shared its cores for the first 30 minutes.

- A run of 5 minutes reported growth of four heaps that were still filling. One of 30 minutes did not.
- Heap profiles show the gate's closed flows growing by 7 MB in 20 minutes. They are limited to 32,768, which takes about 40 minutes here.
- Capture nodes rise from 55 MiB to as much as 511 MiB and return, probably while they compress a segment.

## Result

One soak of an hour ran on commit `00b8f15`, on 8 cores of a shared 32-core AMD EPYC VM. None of
its 54 sampled resources grew. It had 100,115 sessions and 1,300 handoffs, with no violation or flag; 98.9% of the handoffs were unnoticed.
Each cell has the medians of the three 20-minute periods, for the first node of its role.

| Node | Memory, MiB | Descriptors | Goroutines | Slots |
|---|---|---|---|---|
| Proxy | 211, 200, 203 | 239, 247, 240 | 253, 261, 257 | |
| Agent | 112, 113, 113 | 40, 40, 40 | 498, 504, 500 | 33, 33, 34 |
| Capture | 52, 55, 55 (peak 511) | 22, 22, 22 | 39, 38, 38 | |
| Full host | 163, 187, 190 | 484, 492, 465 | Not sampled | 41, 42, 40 |
| Cheap host | 308, 338, 337 | 15, 15, 15 | Not sampled | |
