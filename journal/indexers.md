# Indexers, and queries on many cores

## Problem

One process indexed the whole log, at two to three times the peak; ten times the peak has 14,000 sessions and 3.75 GB of uploads a second. Each query scanned on one core. An export of matching sessions scanned the log once for each session.

All figures are from eight cores of a 32-core AMD EPYC guest whose other cores were saturated, with files in memory or in the page cache.

## Where the index runs

| Option | Verdict |
|---|---|
| Inside each capture node, started by the first query | Not built. It needs no setting, but a gigabyte of reorder buffers and a 100 GB file would share the process and the disk on which every reply waits, and a capture node's certificate could read its whole cell. |
| A share of the sessions on each machine | Not built. A session's batches are on any two machines of its cell, so each share would scan all of them. |
| **An optional role, with a whole index of one cell** | Chosen. The index code is unchanged, with a reader of fewer nodes. Without the key `indexers`, nothing new runs. |

Two indexers of a cell share nothing. That doubles the work, but needs no replication, and a change of indexer is to an export's checkpoint what a rebuild already was. A cursor names batches and no node, so a checkpoint of one index is valid in each cell.

A reader that knows only its own cell's nodes cannot tell that its deployment file lacks a cell. Capture nodes therefore list all cells, indexers pass that on, and a request names the cell that it expects.

## An agent's reports

Full machines serve all cells, and an agent wrote one stream to one cell. A session's programs and files would then have been in another cell's index.

| Option | Verdict |
|---|---|
| Each indexer also reads the reports of all other cells | Not built. With 16 cells of 8 nodes, one follower's polls are 8,000 connections a second, and each index must drop the reports of sessions that it will never see, which it cannot know in advance. |
| The agent looks up the cell of the session's proxy | Not built. Reports come minutes after a lease, from a restarted agent, or from the sinkhole. |
| **16 bits of a session's identifier are a hash of its cell's name, and the spool has a queue for each cell** | Chosen. A lost cell also delays only its own reports. The price is that a rename misdirects the reports of open sessions. |

## Each query once

A query is a function of a stripe: every nth block of one index, in a transaction of its own. A catalog merges the stripes of all cores and cells alike, so the merging code runs in every deployment with over 65,536 sessions. Visits span blocks, so `top visit` divides machines instead.

Rankings are exact. Each stripe lists its 4,096 leaders and a bound for the rest. If the bounds' sum is below the last rank, a second round counts the few values that some stripe did not list. The benchmark's `top command` is the bad case: six commands repeat and millions occur once, so the 20th rank ties with all of them.

| That case, seconds for each million sessions | |
|---|---|
| One core, in partitions of the values | 3.0 to 3.2 |
| Stripes, sending all texts in partitions | 1.05 (one run) |
| Stripes, counting seeded 64-bit hashes in 1,024 buckets, then reading the leaders' texts | 0.31 (one run) |
| The same, without a map of each block in the last round | 0.20 to 0.28 |

Omitting the unproven ranks would have been faster still, but would change what `top` means.

`go test ./internal/analysis/index -run '^$' -bench 'Search$' -sessions N -index DIRECTORY` searched one index of 6.5 million sessions (5.4 GB) up to a time bound. Cells give the range of three runs, or two before the change, without the start of a process.

| Milliseconds | 1.5 million, before | 1.5 million | 3 million | 6 million |
|---|---|---|---|---|
| Near miss of a command | 74 to 76 | 17 to 20 | 31 to 37 | 63 to 89 |
| Command regular expression without a literal | 609 to 615 | 353 to 397 | 754 to 791 | 1,256 to 1,412 |
| `campaigns` | 224 to 237 | 90 to 136 | 168 to 208 | 260 to 279 |
| `top user` | 6 to 8 | 4 to 5 | 8 to 10 | 13 to 16 |
| `top password` | 337 to 351 | 81 to 97 | 140 to 173 | 296 to 340 |
| `top source` | 426 to 543 | 151 to 170 | 264 to 294 | 420 to 494 |
| `top visit` | 413 to 536 | 205 to 239 | 421 to 504 | 794 to 924 |
| `top command` | 4,489 to 4,802 | 341 to 414 | 653 to 738 | 1,218 to 1,334 |

At 6 million, the other searches took 6 to 171 ms, and the other rankings at most 170 ms. **Growth is linear.** 100 million sessions in one index would take about 0.3 s for `top user`, 8 s for `top source` and 21 s for `top command`, and more from a cold disk. They take under 2 s only if about 11 cells of eight cores share them. Sums for each hour would make unfiltered rankings independent of the sessions' number; they were not built, and would not help a filtered one.

## Exports

Each read decoded the index of every segment in its range, 4 MB of JSON, and then decompressed whole extents. Whole commands were timed on a million sessions, three times, with three capture nodes on the same cores:

| Seconds | Bundle of 122 sessions | `pcapng --source`, 103 sessions | 1,008 sessions | 10,471 sessions |
|---|---|---|---|---|
| Before | 2.00 to 2.46 | 13.3 (one run) | | |
| Groups of 256 sessions; only their part of an index is decoded; a set in place of a list | 1.13 to 1.41 | 0.66 to 0.72 | 2.05 to 2.18 | 4.72 to 4.90 |
| Four extents are decompressed at once, into a reused buffer | 0.80 to 0.84 | 0.45 to 0.63 | 1.42 to 1.71 | |

The changes within a row were measured only together. A scattered session costs one extent of 2 MiB on each holder, so the time for each session falls as they share extents.

On that log, the other commands took 0.07 to 0.98 s, and `campaigns --json` once 1.55 s and otherwise 0.29 to 0.62. An earlier build took 1.69 s once for `top password`. I did not find the cause of these outliers; the console, whose connections stay open, had none. Its calls took at most 0.26 s, and the 14 of the top values page 0.52 to 0.71 s. Through an indexer, commands took 0.07 to 0.92 s.

## Hashing

| Cause | Change |
|---|---|
| Both holders read and checksummed each batch, although one sent it | A striped scan reads the headers of a large batch, and seeks past the other holder's. Not in compressed or archived segments. |
| Each wire byte was allocated when it was queued, under the lock of all nodes' scans, and again in the decrypter | Two alternating buffers for the queues, and a pool for the decrypters |

In profiles of 3 s of traffic, the first took the nodes' reads from 1.85 to 0.60 CPU seconds, and the second the decrypter's copy from 0.67 to 0.29 and the collector from 0.58 to 0.30. Together, in alternating runs of `-bench Backlog/375 -benchtime 4x`:

| | Times the peak | Cores to keep up |
|---|---|---|
| Before | 2.25, 2.41, 2.21 | 2.37, 2.20, 2.28 |
| After | 3.10, 2.89, 3.03 | 1.82, 1.94, 1.91 |

With 12 s of traffic it is 3.04 to 3.15 times the peak. That leaves no margin. What remains is mostly SHA-256, three passes of AES-GCM, system calls, and a copy of each record that arrives out of order.

`-bench Cells -benchtime 3x` gives each cell the peak's sessions and 100 MB/s. All cells share the eight cores, so it shows the cost for each cell, and no gain in time:

| Cells | Cores for each cell, with its own index | Times its traffic | With one index for all |
|---|---|---|---|
| 1 | 0.70 to 0.74 | 7.5 to 8.0 | 7.8 to 9.4 |
| 2 | 0.58 to 0.72 | 4.5 to 5.5 | 4.3 to 5.4 |
| 4 | 0.59 to 0.68 | 2.4 to 2.9 | 1.8 to 2.1 |

Indexers have not run on separate machines, nor beside a peak.

## Rules in detail

Each indexes and hashes the whole log of its cell, and no other. Every cell needs one, and a second on another machine lets either fail. Its unit gets only idle CPU time and disk bandwidth; give it a volume apart from the log's. Commands and the console then ask one indexer of each cell, which first indexes what is new, and merge the answers exactly. `--index DIRECTORY` and `--offline` still use an index of your own.

| Event | Result |
|---|---|
| An indexer is down, silent or over 10 s behind | The cell's next one answers. It is not ready while it is behind. |
| No indexer of a cell answers | Results name that cell. A following export goes on with the others, and later catches up. |
| Its index is deleted or damaged | It rebuilds it from the log. |
| Indexers are added or removed, or cells are merged | An export's checkpoint stays valid. After a merge or a return to one index, it can repeat `file_upload` events. |
