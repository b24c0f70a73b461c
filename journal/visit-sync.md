# Syncing a visit's writes

## Problem

An owner acknowledged a record once it was in the page cache, and saved its database every 200 ms. Holders synced a blob when its writer left.
After a power loss of most owners, all of them agreed on an older record, so the visit was served without its last writes.

| Option | Assessment |
|---|---|
| Refuse every visit after most owners have rebooted | No sync, but it discards all visits to protect the few that wrote in the last 200 ms. |
| Put the version in the capture log, whose sync each reply waits for anyway | No further sync. A login would have to search that log, and could only refuse. |
| Sync a mark at a visit's first write, and refuse marked visits after a reboot | One sync for each visit, but it loses writes that could be kept. |
| **Sync the change log and the blobs before the acknowledgment** | A single agent already did. Only this one was built. |

## Mechanism

- The entries that arrive during one sync of the change log share the next.
- A promise is synced too. Otherwise two proposers that outlive the power loss could both commit.
- A holder syncs a blob at each flush, and every 16 MiB, so that the last sync of an archive stays within its writer's timeout.
- A repair's records are synced before it ends, since the next disk may be lost after that.

A reply waits for these syncs at the same time as for the capture log's.

## Tests

`TestModel` now gives each owner a disk that knows its synced bytes, and cuts the power of all owners, or all but one. Without the sync of the
log it fails at seed 0, with an older state. Without that of blobs it fails at seed 2, with a refused visit.
It passed 4,000 further seeds, with 108,086 confirmed writes.

## Cost

Three alternating runs on eight cores of a 32-core AMD EPYC VM. Other work loaded the other cores and the one disk, which all nodes shared, so the tails show mostly that.
The workload is `workloads/writers.yaml --scale 0.25 --warmup 5s --duration 20s --sample-share 1 --pacing=false`. All runs were valid, with no violation.

| | f6d11a0 | With the syncs |
|---|---|---|
| Added delay of a visit's first write at p50, ms | 4.1, 4.6, 4.3 | 6.2, 5.7, 5.3 |
| The same at p99, ms | 12, 14, 85 | 34, 111, 16 |
| CPU seconds of agents | 5.6, 6.0, 5.6 | 7.2, 6.4, 6.7 |
| CPU seconds of proxies | 16.0, 17.5, 16.1 | 19.6, 17.3, 18.1 |
| `BenchmarkAppend`, 200 bytes, ms | 0.30, 0.31, 0.35 | 0.94, 0.90, 0.90 |
| `BenchmarkAppend`, batches of 2 MiB, MB/s | 712, 665, 717 | 331, 337, 294 |

A first write waits for two syncs, since it needs a promise. Asking for that at the login would hide one, but would cost every reader a sync. Not tried.
