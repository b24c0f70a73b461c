# Connections during a short outage

`faults.yaml` with `--fault-seed 41` had 14.7% flagged sessions. I repeated it on 8 cores of a shared 32-core AMD EPYC VM, and
listed each flagged session beside the faults. Each column is one run, with other jobs on the same cores and disk.

| Sessions without a fault of their own | `cb0fadc` | With the waits | `00b8f15` |
|---|---|---|---|
| Closed before any log record | 434 | 0 | 0 |
| Reset later, around faults of both agents | 23 | 0 | 0 |
| A cheap decoy answered the trigger wrongly | 13 | 7 | 7 |
| Flagged | 13.15% | 0.21% | 0.21% |
| Handoffs unnoticed at 20 ms | 46.9% | 78.1% | 92.0% |
| Handoffs unnoticed at 1 s | 79.7% | 91.4% | 92.0% |

No run had a violation. The rate at 20 ms also reflects other speed work and the host's load.

- A proxy without two capture machines closed each connection at once. It also did so for a second after a partition had
  healed, and a switch has no better proxy if all are affected. Connections now wait for 10 s, unacknowledged.
- A session gave up on its first decoy after 3 s, and its retries were up to 5 s apart. It now tries for 10 s, at shorter
  intervals. The simulator twice rejected that change for opening too many legs: at seed 2820, and at seed 311822 (fixed in `288102c`).
- In the last run, all seven flags and seven of the nine missed handoffs came while neither full machine was reachable. The
  other two came within 1.2 s of such a fault's end.

The five failed sessions on [11 VMs](promise-check.md#repeated-check) remain undiagnosed, because their evidence was not kept.

## Restart of every node

`TestClusterRestartsAfterEveryNodeIsKilled` waited for its clean decoy (`67a1521`). That hid a weakness: a new proxy served
as soon as one decoy was back, so a vote could have one candidate. A proxy now delays connections for its first 5 s, until three
cheap decoys of each kind are available. The test has no wait again, and passed 8 runs of 8 on two cores.
