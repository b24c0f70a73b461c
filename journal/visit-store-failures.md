# An owner whose disk fails

## Problem

An owner confirmed changes whose write or sync had failed ([trace-6](bugs/trace-6.md)). It only removed its identity file, so that its next process would catch up from the others.
That assumed that the others had the change. `TestModelOfDiskFaults`, which was written first, showed an older state at its first seed.

## What a failed owner does

| Option | Assessment |
|---|---|
| Exit | An agent also serves decoys, and a proxy sessions. A full disk would end both |
| Refuse every connection and call | An owner that reboots needs the lists of both others. One full disk and one reboot would stop those visits for `return_ttl`. With all disks full, not even a scanner could log in |
| **Fail only the memberships whose view needs a sync** | Built. To a member that is a failed link, which the protocol already tolerates. The owner remains a source for repairs, since its memory has all that it has confirmed |

Under a latency of 10 ms, a login and a write take under 200 ms with any one of three disks failed.

## How it recovers

| Option | Assessment |
|---|---|
| Truncate the log to its last valid entry, and repeat the sync | Linux marks the pages of a failed sync as clean, so the next sync succeeds without them. bbolt may have mapped a meta page that is not on the disk. Open files also stay on a file system that has been mounted again |
| **Write a new database and log from memory** | Built. A start takes the same path: it reads without writing, which works on a full disk, and then writes new files. So recovery has no code that only a fault runs |

The directory is not created again, or a node whose volume is unmounted would confirm writes on the mount point, and later find its old files intact.

A first design had no reserve. All writes would then wait from the moment that the disks are full, before an operator can see `health` fail. Each log file now has 4 MiB allocated,
and the next one is created before the current one is given up. The database fails first, `health` names the node, and the log takes some thousand further changes.
Reusing one allocated file from its start was rejected: entries have no checksum, so the start of a torn one and the end of an old one could form a valid entry.

The first reader that skipped damage advanced by the length of an entry's prefix, and lost the next entry if exactly 7 bytes of one had been written. The test tries every length.

## Cost

A 32-core AMD EPYC VM under other work (load 49), three alternating runs:

| | 5e986ed4 | Now |
|---|---|---|
| `BenchmarkAppend`, 200 bytes, ms | 1.19, 1.35, 1.23 | 1.72, 1.36, 1.15 |
| `BenchmarkAppend`, batches of 2 MiB, MB/s | 294, 205, 258 | 287, 269, 223 |

Opening and closing a store takes 9 ms when it is empty, 51 ms with 1,000 visits, and 2.9 s with 100,000 (`BenchmarkOpenStore`, one run). The model passed 1,500 seeds.
