# The commit protocol between a proxy and its standbys

[The takeover of busy sessions](busy-takeover.md) covers what a commit contains. This entry covers where it goes, and who owns a session after a fault.

## Problem

A backup learned from the capture log whether its checkpoint was current. That needed all capture machines but one ([journal-18](bugs/journal-18.md)),
and a former owner was fenced in three places: the switch's claim, the capture nodes' fences, and a hold after a pause. A suspicion reset busy sessions,
so a paused proxy was given 30 s ([journal-7](bugs/journal-7.md)).

## Options

| Option | Assessment |
|---|---|
| A majority of owner and two standbys | Not built. It doubles the messages, needs three proxies, and a healthy owner stops when two others fail. |
| One standby, with etcd as arbiter | Not built. Controllers would be on the failure path. |
| One standby, with the flow's switch as arbiter | Not built. Several switches can carry a flow, and an owner would stop with its standby and a switch's process. |
| Leases | Not built. A paused virtual machine can stop its clock. |
| **One standby, and a ballot among switches and capture nodes after a fault** | Chosen. A commit costs one round trip, and two proxies suffice. |

The price is that a silent standby stalls its owner's sessions for `standby_timeout`, and that they then have no standby until their copy is complete.

## Decisions

- **One ballot for a connection's term, not for each session.** A takeover of 2,000 sessions is two round trips to five arbiters. A drain has a ballot for each session.
- **Two values, and the first request wins.** No rounds are needed. A split vote ends when the standby gives up, which it may always do.
- **Votes stay in memory.** A term names its arbiters' incarnations, so an old or empty disk does not matter. A restart starts a new term within 500 ms.
- **The switches and one capture node suffice for the owner.** A standby needs a switch anyway, and a plain majority would stop a healthy owner with three other machines.
  At first the switches alone sufficed. But then no standby could win after the only switch's process had died with the owner, which 8d213c5 survived.
- **A restart is evidence.** A side that sees a restart, and afterwards still has the votes of the other kind of arbiter, has won. Both cannot see that, since the restarts
  would precede each other. `TestBallotHasOneWinner` fails without the order.
- **A side reads the votes before it asks for any.** Otherwise a proxy that can send but not receive would take votes that it can never count.
- **The result names the last applied batch.** The former owner keeps the sessions that the standby did not have by then, such as those that began after its pause.
- **The result is announced after the flows are claimed.** A former owner that closed its socket earlier would answer the next segment with a reset.

Nothing is all-to-all: a proxy has three standbys and five arbiters. Only a switch's report of a dead proxy goes to all others.

## Simulation

`TestRandomFaults` runs 2 to 5 proxies with pauses, one-way cuts, resets, restarts, transfers and false reports. 3,000 seeds passed at the first attempt, so it was checked with
ten mutations, of which its 96 default seeds found eight. The other two removed a check that a second one appears to repeat.

It missed one fault, because its liveness check excused it: an owner waited ten minutes for the statement of a standby that had won a ballot and died. A lab test found that.
The owner now drops those sessions 5 s after the disconnect. With 2 s, 4 of 4,000 seeds dropped a session whose standby was only slow.

## Measurements

Single runs on a shared 32-core AMD EPYC VM, at load averages of 50 to 140.

2,000 idle SMTP sessions on one of two proxies, half of them in slots, each send a command within 500 ms of the fault. None was lost.

| Fault | Stall at p50 | At p99 |
|---|---|---|
| Kill | 0.32 s | 0.53 s |
| Pause | 0.70 s | 0.93 s |
| Partition | 0.84 s | 1.00 s |
| Partition, with a capture node | 0.79 s | 1.14 s |

Of 144 SSH sessions with commands and uploads, the 58 on a paused proxy stalled for at most 0.75 s, and the others for 0.16 s.

`BenchmarkCommit` takes 34 µs of CPU time for an 8 kB state with eight changed fields, on both proxies together. That is two writes, two reads and their wakeups.

| Change | Result |
|---|---|
| The committing goroutine sends a small batch | 47 to 66 µs became 41 to 45 µs in alternating runs. Kept. |
| Batches of several sessions 1.5 ms apart | The transport's share of a proxy's profile was 13.0 and 12.1% without it, and 13.4 and 13.1% with it (a tenth of the peak on two proxies). The timer costs what the shared write saves. Not kept. |

That share includes the copy of uploads to the standby's transcript. With the checkpoints, takeover takes about 19% of a proxy's CPU time, and misses its goal of 15%.

## What remains

- A session is lost if its proxy fails between the release of one standby and the copy to the next, or just after its adoption.
- A ballot stays open if a proxy dies while a switch and several capture nodes restart before the next term. An owner drops those sessions after ten minutes.
- A new connection that reaches a paused proxy in the 400 ms before the switch avoids it waits for that proxy.
