# Capture log

## Problem

Every reply waits until its input is synced on two machines, and the whole proxy may add 5 ms at p99. At peak the same log takes 375 MB/s of uploads, twice, onto small disks that write about 130 MB/s: one 1 MiB sync occupies such a disk for 8 ms. A paused node may add at most 50 ms, which is less than a safe failure detector needs. The write path must also work with every controller down.

## Research and options

| Option | Evidence | Decision |
|---|---|---|
| NATS JetStream | A prototype study before this design measured 4 to 6 times the CPU of a purpose-built log and over 10 times its median latency. | Rejected. |
| Raft | Not built. A stream has one writer, so there is no order to agree on, and an election would stall replies. | Rejected. |
| [BookKeeper's protocol](https://bookkeeper.apache.org/docs/development/protocol/) | Single writer; each entry goes to a write quorum within a larger ensemble. Ensemble changes are recorded in a metadata store. | We kept the single writer and the striping. We record no placement, so that failover needs no controller. |
| Pebble's WAL failover (`wal/reader.go`) | Writes in flight on a stalled disk are repeated elsewhere, and the reader drops duplicates by sequence number. An invalid record ends its file. | We kept resending and deduplication. We continue after damage, because later records belong to other sessions. |
| Always write three copies, wait for two | Not built. It needs no timeout, and costs 50% more disk and network. | Rejected. |

The cost of recording no placement is that a reader asks every node. That is off the session path.

## Decisions

**The batch is the unit of replication.** Its writer checksums it once and numbers it within a series that belongs to one pair of nodes. A node's holdings are then a few ranges, even though consecutive batches go to different pairs. With one counter per writer, each batch would be a range of its own. The same sets serve as the inventory, the repair query and the tail cursor.

**Repair compares holdings.** Each node checks that another machine has each of its batches, and remembers which incarnation confirmed it. Dead nodes, old disks, corruption, retirement and a writer that died between two sends all reduce to a missing copy. Writers use consecutive nodes of a ring, so a node normally asks only its 16 nearest neighbours.

**A node cannot know that its disk is old.** A restored snapshot is self-consistent. So every restart counts as a possible loss until all peers have had a clean repair pass.

**Recovery never truncates.** Telling a torn tail from corruption is a guess, and a wrong guess destroys data. A restart opens new segments, and readers search for the segment's marker after damage. The marker is random because a fixed one would let an attacker upload forged frames that surface after a torn write.

## Measurements

All runs use the benchmarks in `internal/capture/integration`: one writer and three nodes in one process on a shared 32-core AMD EPYC guest, load average 8 to 13, open loop, three runs each. Variants were temporary edits. The **modelled disk** replaces the file with one FIFO queue per node that takes 130 MB/s, plus 0.3 ms per sync. It is a model, and no real small disk was measured.

Latency to durability at 1,000 exchanges/s on the modelled disk, p99 in ms:

| Variant | 75 MB/s per disk (peak) | Unthrottled upload | Copies per byte, unthrottled |
|---|---|---|---|
| First version, but one lane | 12.5, 43.5, 48.0 | 42.4, 43.2, 45.8 | 2.14 |
| First version, but groups of up to 4 MiB | 11.2, 20.5, 26.3 | 28.8, 28.9, 29.3 | 2.15 |
| First version: two lanes, groups sized for 2 ms | 5.3, 7.2, 7.5 | 8.1, 8.1, 8.2 | 2.14 |
| Final | 1.9, 2.0, 3.0 | 2.3, 2.4, 3.1 | 2.02 to 2.05 |

The first version missed the target, for three reasons that were fixed together, so their separate gains are unknown:

- It resent when a node's oldest batch was late. A node that was only busy then caused more load. Now a node must make no progress, or lag by three timeouts.
- It avoided a node for latency that the writer's own queue explained.
- A group could exceed its limit by one batch, and the estimate of a sync's fixed cost included transfer time. Groups now fit their limit and aim at 1 ms.

This costs throughput: an unthrottled upload fell from 146 to 121 MB/s (one run each), which is 81 MB/s per disk. Ten such disks carry peak with only 8% of slack. Commit `797cd2d` used larger groups under a backlog and reached 133 MB/s, but p50 under saturation rose from 1.3 to 3.8 ms (on a busier machine), so it was removed.

At 10,000 exchanges/s on the real disk:

| Variant | p50 ms | p99 ms | CPU per exchange, writer and nodes, µs |
|---|---|---|---|
| 4 batches in flight, segment grown by appends | 1.17 to 1.23 | 2.0, 2.1, 16.2 | 229 to 258 |
| 4 in flight, segment grown by 64 KiB of zeros | 0.73 to 0.76 | 1.4, 1.5, 1.7 | 304 to 312 |
| The same, 2 in flight | 0.72 to 0.84 | 1.6, 1.7, 7.2 | 206 to 233 |
| The same, 1 in flight | 0.72 to 0.79 | 1.5, 1.5, 1.8 | 152 to 162 |
| Final: 4 in flight, spaced by 0.5 ms on average | 0.68 to 0.82 | 1.2, 2.4, 2.8 | 165 to 172 |

We expected pipelining to lower latency. On loopback it only doubled the CPU. We kept it with a rate limit, because with one batch in flight an input can wait two round trips, and real machines are 1.5 ms apart. That benefit is reasoned, not measured.

| Mechanism | Without | With |
|---|---|---|
| Resend on a stall: worst latency when a node pauses | 3,002 ms (one run) | 10.1 to 10.2 ms; 12 to 30 ms at a load average of 40 |
| Resend budget: copies per batch when six nodes are erratic and overloaded (simulated) | 3.78 | 2.14 |

With four real processes, one stopped for a second by `SIGSTOP` and another then killed, the worst of 4,000 exchanges took 11.5 ms, and all 4,000 were read back (one run).

## Repair rate

A fixed 16 MiB/s is an eighth of a node's intake at peak. Repair now has a delay-based window. `BenchmarkRepair` (`-benchtime 1500x`) erases one of three nodes, beside 1,000 keystrokes a second and 41 MB/s of uploads. All share one disk of a 32-core AMD EPYC guest at load averages of 100 to 180. Times include several seconds of passes that copy nothing.

| Repair | Lost MB in seconds until caught up | Keystroke p99 ms |
|---|---|---|
| Limited to 16 MiB/s | 888 in 60, 926 in 44, 1,096 in 41 | 174, 46, 31 |
| Window of 256 KiB to 4 MiB | 814 in 14, 438 in 11, 959 in 17, 1,236 in 16 | 26, 32, 20, 15 |
| **Window of 1 to 4 MiB** | 1,034 in 12, 1,240 in 15 | 18, 16 |

Other jobs dominate these tails, so they exclude only a large cost to sessions. The two windows differ by less than the noise. The larger was chosen by calculation: behind a 12 ms queue the smaller carries only 22 MB/s.

## Catching up beside a dead node

A restarted node R waits for a listed node D that is down, and reads are incomplete meanwhile. Three ways to end the wait automatically were examined, and each can omit records without an error:

- Peers confirm that R's disk has all that they last saw on it. A snapshot from after their last contact passes too.
- Peers confirm that R had replaced D's copies. D may have been cut off from them, but not from writers.
- R records that itself. An old disk holds an old record.

So the operator declares D lost by removing it, and the error says so. That exposed a wrong answer: after a removal readers no longer counted D as missing, even if repair had not finished. A removal now starts a catch-up on all nodes.

## Bugs that tests found

- On two cores, the low-space test blocked a source that had sent nothing. `time.Until` of the zero time saturates, and subtracting the burst wrapped it to a long positive delay.
- Fuzzing showed that a description frame with a truncated body hid the next batch. The reader now trusts only the length of a body that has a checksum.
- The first power-loss test did not finish under the race detector: its load ran during recovery, and recovery time grew with the load's data. It now writes a fixed amount per round. It fails when the file sync or the directory sync is removed.

## Network and disk faults together

Two runs on 7c7c789 had two switches, three proxies, four or five capture nodes and a mock archive, on one shared 32-core VM. 80 SMTP and 20 Modbus clients sent commands and mails for two minutes.

- **Network:** every 5 to 12 s, packets between a proxy and a switch, a capture node or another proxy were dropped in one direction for 2 to 6 s. Halfway through, the router moved all flows to the other switch.
- **Disks, meanwhile:** an ext4 volume failed under its running node and was replaced by an empty one. A node was added, another was restored from a backup older than its archived segment, and a third was retired and erased.

A parser without the product's code then compared each connection's acknowledged bytes (`tcpi_bytes_acked`) with the records that were not void, and were on two machines or in the archive.

| | Run 1 | Run 2 |
|---|---|---|
| Connections; exchanges | 847; 27,236 | 918; 28,551 |
| Partitions; sessions that changed proxy | 13; 181 | 13; 59 |
| Acknowledged MB; bytes missing | 49; 0 | 55; 0 |
| Hung clients; longest wait, s | 0; 4.2 | 0; 2.6 |
| Resets, all during or within 4 s of a partition between a switch and a proxy | 102 | 154 |
| Control: incomplete connections if the parser ignores the archive | 193 | 217 |

`health` and `sessions list` exited with 0. The load had no SSH, SQL or client that only reads, and the script is not in the repository.

## Rules in detail

- A writer (a proxy or an agent) has an **interactive** and a **bulk** lane, which share no queue, socket or file. A record is bulk if it exceeds 16 KiB or its session exceeds 128 KiB/s.
- A lane sends a **batch** when a reply or a held ACK waits for it, at 256 KiB, or after 50 ms. Under load, interactive batches are 2 to 4 ms apart (from 1 ms with a single session), and bulk batches 4 to 16 ms. A handoff's commit leaves at once, for three nodes.
- One copy goes to the node on the writer's machine, if there is one. Among the writer's 8 nodes, interactive copies stay on one until it is slow, and bulk copies rotate. Restart proxies in turn after adding many, to space their subsets evenly.
- A session stops being read at 4 MiB of records that are not durable, or at 16 KiB once the writer holds 32 MiB. All sessions stop at 128 MiB.

| Fault | Response |
|---|---|
| A node dies, hangs or is slow | Batches go to a third machine: at once if its connection closes, and otherwise after twice the typical latency plus 2 ms (bulk: 8 ms). If overload has used up the resend budget, that can take 3 s. |
| A copy is missing or corrupt, or its node is down for 5 s | The other holder replicates it. |
| A disk fails writes, or hangs for 30 s | A probe finds that within 5 s. The node is `disk failed` and not ready, and its copies do not count until the disk works again. |
| A segment is deleted, truncated or unreadable | Its batches count as corrupt. The node checks it again at doubling intervals, and serves what has become readable. |
| Power loss | The node indexes its unsealed segments. Nothing is truncated. |
| A node restarts, perhaps with an old disk | It accepts writes. It is `catching up`, and does not answer for data, until every other node has confirmed two copies of its own. |
| Both copies are destroyed before repair | The loss is [reported](../docs/storage.md#failures). |
| Space is low | Writers prefer emptier nodes, then limit each source from 8 MiB/s down to 8 KiB/s. A proxy resets, without a record, new connections of a source that is over 12 s ahead of its limit. |
| A disk is full | The node refuses bulk writes below 2% of the volume (at most 512 MiB), and all writes below half of that. |
| No two machines accept records | A session waits for 2 minutes (1 after the attacker's FIN, 3 s after a reset) and closes; its records stay in memory until written. Up to 2,048 new connections per proxy wait unacknowledged for 10 s. |

Only the first 5 minutes of a session use input references. If the table of a compressed segment is damaged, a reader searches for the frames.
