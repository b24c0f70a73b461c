# Handoffs while a decoy host is silent

A paused or partitioned agent or decoy host lowered the unnoticed-handoff rate of *other* sessions to
[56 to 96%](promise-check.md#single-faults). Opens were a small part of that: the pool avoids a host once one open is
100 ms overdue. But a speculative follower on that host was kept until the link expired after 2 s, and every trigger in
that time waited out its hold.

## Options

Only the last was built and measured.

| Option | Assessment |
|---|---|
| Shorter heartbeats and link timeout | More packets on idle links, and each false expiry fails over every primary of the host. |
| A hedge delay from observed open latency | Does nothing for open followers, and each needless hedge builds a slot. |
| A second follower whenever a replay stalls | Cannot tell a slow command or a busy machine from a silent host, so it doubles replays under overload. |
| Probe a host that leaves a request unanswered; open a backup follower if the probe times out | Chosen. A probe does no work, and a host that sends any reply is not probed. |

A false suspicion ends no lease and moves no primary. Its cost is bounded: the timeout rises to twice the latency
that caused it, idle sessions are notified 4 ms apart, a session has at most one backup, and an overloaded proxy opens
one only during a hold.

## Measurements

`workloads/silent-decoys.yaml`, unpaced, with two proxies: about 2,200 escalations and six faults of 5 s per run. The
32-core AMD EPYC VM was shared, at load averages of 87 to 344. The runs of pairs 3 to 5 were simultaneous. Before
pair 4, an overloaded proxy opened no backup at all. Each cell is before, then after.

| Pair | Triggers that a cheap decoy answered | Unnoticed at 1 s, % | Unnoticed at 20 ms between faults, % | Full-machine cost |
|---|---|---|---|---|
| 1 | 42, 10 | 98.1, 99.6 | 90, 60 | 1.93, 1.98 |
| 2 | 73, 1 | 96.7, 100.0 | 47, 63 | 1.88, 1.97 |
| 3 | 66, 19 | 97.0, 99.2 | 39, 42 | 1.84, 1.85 |
| 4 | 46, 11 | 97.9, 99.5 | 58, 53 | 1.85, 1.92 |
| 5 | 53, 1 | 97.6, 100.0 | 98, 98 | 1.93, 2.00 |

No run had a violation or a failed session. Only pair 5 was quiet enough to compare rates at 20 ms:

| Fault | Before, % | After, % |
|---|---|---|
| Between faults | 98.0 | 98.3 |
| Full host paused | 97.1 | 99.0 |
| Full host partitioned | 93.4 | 99.5 |
| Agent paused | 91.8 | 98.7 |
| Agent partitioned | 77.9 | 91.5 |
| Cheap host paused | 95.4 | 88.7 |
| Cheap host partitioned | 100.0 | 100.0 |

**The goal of 2 points held in four of six faults.** In the other two, ordinary commands were slow as well (p99 of 27
and 48 ms, against 17), so other jobs may be the cause. But a further run, with 95.9% between faults and 91.7 to 100%
during them, missed the goal in those two and in two others. This needs a quiet machine.

## Sessions that seemed not to fail over

On separate machines, 19 of 239 sessions on a partitioned cheap host were reported as failed. All 19 outlived the
partition, and ended when their proxy lost power in the next fault. The report counted a failure for every fault that
had hit the session. It now counts it for the last one, and the same evidence gives 0 of 239.

## Open

- A follower that is synchronized when its host goes silent is promoted if the trigger precedes the detection. That
  session stalls for up to 2 s and then fails over.
- A cheap or speculative open that reaches the host before the detection still waits 100 ms.

## On a quiet machine

Three runs of `silent-decoys.yaml` alone on an 8-core VM had 99.9 to 100% unnoticed handoffs between faults.
Five of the six faults stayed within 1.3 points of that. A partitioned agent cost 2.1 to 2.6 points, which
misses the goal of 2. The likely cause is the opens sent before its hosts become suspect, which wait for the
100 ms hedge.

**That guess was wrong.** With the six faults replaced by eight partitions of an agent, 17 of the 18 misses were long histories
whose follower was on that agent. Its sessions were notified in random order, so pollers took the first turns, and a
trigger 300 ms into the fault could still have no backup.

Each row is one run on 8 cores of the shared 32-core VM. The log was on tmpfs, because other jobs' disk writes lowered the
rate between faults to 92%. Unrelated speed work also lies between the rows.

| Change | Misses in 1,336 to 1,353 escalations | Worst partition, points |
|---|---|---|
| None (`cb0fadc`) | 18 | 3.1 |
| The most recently active lease is notified first | 10, of which 2 waited for the hedge | 2.3 |
| Also a hedge delay from observed opens, and a probe timeout of at least 10 ms instead of 25 | 8, none for the hedge | 1.6 |
| `00b8f15`, with the soak on the same cores | 10 | **2.8** |

In that worst partition ordinary commands were slow too (p99 of 19 ms, against 7). Three runs of the unchanged
`silent-decoys.yaml`, also on tmpfs, lost 0.4, 0 and 1.1 points to the partitioned agent and none to the other five faults.
What remains is the 100 ms or so of detection and replay.

The hedge delay is twice the mean plus four deviations. With modelled lognormal opens of 1, 3 and 10 ms it averages 8, 12 and
41 ms, and under 0.5% of opens exceed it. It was not measured on a real network. It first applied to speculative opens
too, but each needless database slot costs 60 to 100 ms of CPU.
