# Session index

## Problem

`sessions list` read and sorted every event in the log, and had no filters. At peak a million sessions arrive in 12 minutes, beside 375 MB/s of uploads. The goals were a search under 200 ms and a new session visible within 2 s. The log's tail delivers batches in no order.

Figures are from a shared 32-core AMD EPYC guest under `nice -n 19`, at load averages up to 290. They are single runs; the repeated ones are in [the manual](../docs/analysis.md#index).

## Structure

| Option | Verdict |
|---|---|
| A SQL index for each column, and FTS5 for commands | Not built. Two common filters with no common session (`user=root`, `protocol=mysql`) need a lookup for each row of one of them, and inserts land all over each index. |
| One FTS5 document for each session | Not built. A live session would be rewritten at each update. |
| **A member set for each term and block of 8,192 sessions** | Chosen. A filter is an intersection of 1 KiB bitmaps, so no planner is needed: that query takes 4 to 7 ms. Writes go to the newest blocks. |

A session only gains terms, and its summary keeps the sequence number behind each field, so arrival order does not matter. `outcome=aborted` is "has aborted, lacks committed". The tests compare searches of shuffled records with a plain scan. Indexing a million sessions took 87, 124 and 149 s, five to eight times the peak rate.

## Command text

This design was [replaced](#a-benchmark-that-hid-the-worst-case). Trigrams select candidates, and the stored text confirms them. The first version confirmed each candidate with a lookup and SQLite's `instr`. I expected false candidates to be rare, but a near miss of a common command makes over 100,000 of them.

| Search with no match | Lookup and `instr` | Range scan and `bytes.Contains` |
|---|---|---|
| `uname -s -m` | 470 ms | 177 ms |
| `ls -lh $(which ls -lh` | 476 ms | 192 ms |
| `~`, which has no trigram | 1,736 ms | 221 ms |

The two changes were measured only together. The scan costs more when candidates are sparse: a search with three filters went from 15 to 43 ms. A table of each block's distinct commands would shorten the scan further.

## Uploads

Reading each finished upload by session would be simplest. But some 350 uploads are interleaved at peak, so each 2 MiB extent would be read dozens of times (an estimate). The hasher therefore follows the tail with a cursor of its own, and reorders each session in memory. It saves no hash state. After a restart, at its memory limit or after a long silence, it reads that session again from its start.

When the log began to store an upload only as wire bytes, the hasher had to decrypt SSH as well. It frees data as soon as a reference has used it, because thousands of sessions idle after their upload.

The 375 MB/s benchmark failed on four cores, because the writer and three nodes share them with the index. Of 132 CPU seconds for 5.6 GB, the nodes' scans took 34, receiving them 24 (10 of them in the hasher), and indexing sessions 4. Copying batches that the projection left unchanged took up to 8, and was removed. The next run carried 163 MB/s instead of 137, but on a quieter host, so that gain is not established.

The tail now lists each node's new batches, and fetches alternate runs of 32 from their two holders. Giving a whole series to one holder would let the nodes advance at different rates and fill the reorder buffer. After that the hasher's one goroutine used 9.5 CPU seconds for 12 s of traffic, half of them in SHA-256, so sessions were split among eight shards. With 375 MB/s offered, at load averages of 105 to 155:

| Version | Median hash minus median durability, s | Slowest session, s |
|---|---|---|
| Both copies | 16, 16, 19, 18 | 3.0, 1.4, 1.1, 1.7 |
| One copy | 8.6 | 1.1 |
| One copy, eight shards | 2.9, 4.3, 5.1; one run without a result in 60 s | 1.5, 1.3, 1.2 |

Only in the run of the second row did the log itself keep up. Still open: both nodes and both cursors read the bulk extents from disk.

On an idle 32-core machine, with the three nodes and the index on one disk, six runs of `-bench Freshness/375 -benchtime 12x` gave:

| Seconds after the scheduled time | Median | Maximum |
|---|---|---|
| Session searchable | 0.31 to 0.35 | 0.56 to 0.61 |
| Upload durable | 4.5 to 7.8 | 7.8 to 10.9 |
| File hash searchable | 5.0 to 8.2 | 8.4 to 11.4 |

Sessions meet the goal and hashes miss it. The median hash is only 0.3 to 0.7 s behind the median durability, so most of the delay is in the log's write path; the hasher has not been tested at the full rate. Six runs with the files in memory gave no result within a timeout of 20 s, which left little margin: those on disk took 25 to 28 s with their setup.

## Retention

Deleting single sessions would rewrite their blocks' member sets. Each block instead records its latest activity, and is deleted whole by key ranges. The start time would be the wrong criterion: a session can last longer than the retention.

## Follower

A table of events would give the Cowrie export a simple position, at the price of some 10,000 more rows a second and a position that a rebuild invalidates. The follower has its own log cursor instead, and uses the index only for sessions' addresses and for files.

## Found by looking

- Events as empty segments filled tshark's view with duplicate ACKs. They are now comments on the next packet.
- Database rows carry column classes after their frame, which packets must leave out. Frames without text filled transcripts with hexadecimal, and are now hidden.
- Doubled backslashes made commands unreadable, and single ones made `\x1b` ambiguous. Escapes now stand in angle quotes.

## A benchmark that hid the worst case

The search benchmark indexed each session in one transaction, so its commands shared a row. A live index gets one command per update. With that corrected (110aa88), near misses took 710 to 1,070 ms, not 87 to 221.

| Option | Verdict |
|---|---|
| Scan blocks on several cores | Not built: it needs six cores for each search. |
| A row for each distinct command of a block | Not built: a third of the commands are unique, so over a million rows remain. |
| **Groups of 32 KiB of distinct commands, each with one trigram filter** (241d615) | Chosen. It also removes the trigram postings. |

| One core, both on a busy host | Rows and postings | Groups |
|---|---|---|
| Near misses and absent characters | 710 to 1,070 ms | 65 to 111 ms |
| Command, outcome and source | 153 ms | 42 to 44 ms |
| `command=wget&protocol=mysql` | 3.6 ms | 86 to 88 ms |
| Unique or absent text | 1.6 to 4.1 ms | 4.8 to 11 ms |
| Indexing a million; size | 376 s; 705 MB | 201 s; 576 MB |

The third and fourth rows are the price: the filter no longer says which sessions have a trigram. The worst case matters more. A version 2 index is converted, because a rebuild would read the archive and repeat every `file_upload` event.

`sessions top` reuses the postings: it intersects each value's member set with the selection. It needs no new table, but shows commands in lower case and long passwords as digests.

## Hashing at the peak rate

The earlier 5 to 8 s came mostly from one disk under three nodes. With files in memory and SSH uploads, cb0fadc's code still took 2.40 to 2.44 s for the slowest hash and 1.1 to 1.2 s for the slowest session, on 32 idle cores. The first four changes below brought that to 1.38 to 1.43 s and 0.61 s.

| Cumulative change | Cores to keep up (`-bench Backlog/375 -benchtime 5x`, three cores of a busy host) |
|---|---|
| None | 2.26, 3.07, 3.52 |
| Command groups | 2.99, 3.28, 3.63 |
| Nodes reuse read buffers | 2.63, 2.71, 3.11 |
| Activity scans skip extents with no event or command | 2.71, 2.73, 2.77 |
| Inputs are restored without two allocations | 1.96, 2.09, 2.27 |

The spread of the first row is as large as the total gain, so only the idle machine's figures are firm: the whole process used 353 CPU seconds instead of 439. Skipping extents shows no gain in this table. Measured alone, indexing sessions beside 100 MB/s took 0.11 to 0.13 cores with it and 0.12 to 0.17 without. That did not justify work on the write path, so this part of f37d2c3 was reverted.

The hasher stopped receiving while its shards worked. Overlapping the two raised a backlog's rate on eight idle cores from 1.90, 2.01 and 2.25 times the peak to 2.47, 2.64 and 2.69, at equal CPU.

Both holders still read and checksummed an extent to send half of it. Skipping the other half needs small reads, which the archive serves badly, so [only local segments do](indexers.md#hashing).

A partitioned capture machine added its 3 s connection timeout to every update. The other machines hold every durable record, so a tail now gives up on it 250 ms after they have answered. `sessions list` then took 0.37 s.

## Search and freshness at peak

Hardware: an AMD EPYC guest with 32 cores. All files are in memory, so these figures say nothing about disks. Cells give the range of three runs.

```sh
export TMPDIR=/dev/shm   # the second command needs 40 GB there
GOMAXPROCS=1 go test ./internal/analysis/index -v -run '^$' -bench Million -benchtime 3x -count 3
go test ./internal/analysis/index -run '^$' -bench Freshness/375 -benchtime 45x -count 3
taskset -c 0-7 go test ./internal/analysis/index -run '^$' -bench Backlog/375 -benchtime 12x -count 3
```

### Search

The first command searches a million generated sessions (576 MB) for the newest 100 matches, on one core beside other jobs. Times exclude the start of a process and the update.

| Search | Mean, ms |
|---|---|
| By time, address, protocol, credentials, file hash or outcome, alone or combined | 0.7 to 6.4 |
| By common, unique or absent command text | 1.3 to 6.8 |
| A near miss of a common command, or absent text under three characters | 37 to 52 |
| Command text and up to seven other filters, with few matches or none | 28 to 67 |

The slowest single search took 75 ms, and 116 ms while the host was busier. `top` over all million takes up to 45 ms for targets, ports, protocols and users, 0.2 to 0.3 s for sources, passwords and files, and 1.2 to 1.4 s for commands.

### Peak load

The other two write 1,400 sessions, 5,000 commands and 375 MB of SSH uploads (AES-GCM) a second, open-loop. One writer, three capture nodes and the index share a process. Times run from a record's scheduled time until a search finds it, for a sample of sessions and files.

| Seconds, over 45 s on an idle machine | Median | Maximum |
|---|---|---|
| Upload durable | 0.002 to 0.003 | 0.02 |
| Session searchable | 0.35 | 0.61 to 0.62 |
| File hash searchable | 0.87 to 0.91 | 1.38 to 1.43 |

That table is of commit f37d2c3. A later build, on 16 cores beside a second benchmark, found sessions within 0.55 to 0.61 s and hashes within 1.3, 1.6 and **5.6 s**. There the log was itself up to 0.6, 1.0 and 5.1 s late.

On eight cores a backlog is indexed at 2.5 to 2.7 times the peak rate. Keeping up takes 2.2 to 2.5 cores, the nodes' scans included: each core handles 150 to 170 MB/s and about 600 sessions a second.
