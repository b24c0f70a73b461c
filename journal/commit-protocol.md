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
[The channel under load](standby-channel.md) has since changed when a standby is given up.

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

## Rules in detail

Each session has a standby, which is another proxy. A commit sends that the session's checkpoint, as a difference from the previous one,
while the capture log syncs. The commits of all sessions leave with the log's batch, unless an input waits for one. These effects wait for the commit that explains them:

| Effect | Waits for |
|---|---|
| An ACK or a byte to the attacker, from the success of the login on | The standby, the capture log and the visit's log |
| A FIN or reset | The standby, which then forgets the session |
| Input to a full or third-party primary or to the visit's slot, and a write to an emulator that keeps a visit | The standby |

A successor therefore continues from a state that is at least as new as anything the attacker or a slot has seen. The client
retransmits what was not acknowledged, the successor what the client lacks, and the decoy its later output.
An emulator that is ahead of the checkpoint is replaced by a replay. A vote or a hold starts again. Controllers are not involved.

- Followers and voters are replaced, except in a drain. So is an emulator whose host is silent for `sessions.failover_timeout`.
- After a takeover, the first reply waits up to 3 s until the session's earlier records are on two machines again.
- After a takeover, a full session with over 1 MiB of transcript continues, but cannot fail over.
- A proxy passes a SQL cancel request for a session that it lacks to the other proxies.

`sessions.disable_takeover` saves the cost of commits. Drains work without takeover.

A proxy sends its standbys the schema of its checkpoints, and they match the fields by name. Sessions therefore move between builds
that have added, removed or widened fields. A standby refuses another `stateVersion`, and logs `cannot restore a session`. A drain then waits for the
sessions to end. `go doc ./internal/base/snapshot` has the rules for changing a struct, and `TestStateOfEarlierBuildsIsReadable`
checks them against the stored schema of each release.

A proxy spreads its sessions over three standbys: the next proxies in the inventory that answer, on other machines if possible.
When one of the two falls silent, the other asks the *arbiters* to decide. These are up to two switches and enough capture nodes to make five,
selected among those that answer. They keep their votes in memory, and are asked only after a fault or in a drain.

| Who is silent | After | If the arbiters agree |
|---|---|---|
| The standby | `sessions.standby_timeout`, or its exit | The owner continues without it, and copies its sessions to another. They have no standby until then. |
| The owner | `sessions.takeover_timeout`, its exit, or a switch's report | The standby takes over, and confirms no further commit. |

The owner needs half of the arbiters, or their switches and one capture node. A standby needs a majority that includes a switch, so only one of them can win.
If the only switch, or all capture nodes, fail together with a proxy, the decision follows their restart.
A former owner therefore cannot acknowledge, answer or run anything. Its switch also drops its packets, decoys refuse its input, and readers of the log ignore its late records.

- A switch holds the segments of a proxy that has missed probes for 200 ms, and passes them to the successor.
- A proxy that has adopted sessions, or has returned from a takeover, gets twice the timeout for 10 s. Sessions leave a standby that keeps falling behind.
- After the takeovers, the owners of visits free the lost proxy's other tokens, so that new logins need not wait for its grace period.
- With several switches, a proxy that only one has lost keeps the sessions that the others carry, and transfers the rest.
- While no switch's process runs, a paused proxy keeps its sessions, since no flow could move.
- A session is reset if its proxy fails while it has no standby. It also ends if either proxy fails within 1.5 s of a switch and so many capture nodes that no quorum remains.

A switch that starts, loses a proxy, regains contact or hears of a dropped session compares its flows with the proxies' sockets. It corrects the owner of each,
and challenges the client of a flow without one until that is reset, for about two minutes in which it could be.
One of several switches passes no reset for a flow that another proxy has, and none without a socket while its process is stopped.
A proxy whose output goes unacknowledged twice asks the switches for a path, so a client that only reads survives a switch's loss or reboot.

Watch `decoysplice_sessions_checkpointed` and `decoysplice_sessions_adopted_total`.
The journal has the design and measurements of [checkpoints](busy-takeover.md) and of the [commit protocol](commit-protocol.md), and the [stalls of each fault](takeover-goals.md).
