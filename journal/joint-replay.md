# Joint replay of a split visit

**Problem.** Two connections of a visit wrote on emulators while no slot was free. When one escalated, its slot got the other's writes as deltas, so a replay of the
other would have made them twice, and that connection was closed. [reunion-1](bugs/reunion-1.md) has the rejected options.

**Design.** Every transcript has a marker for each entry of the log: a delta of another connection, or its own expected delta. The escalating connection, the leader,
names its new slot in the visit's record. The others open a follower there. Each reports two numbers in the record, and only when it has to wait:

| Who | Waits before | Until |
|---|---|---|
| Any | The inputs between two markers, if the later one is its own | All others have finished with the current version |
| The leader | Another connection's marker | All others have passed it. If one reports it as written, the leader expects that delta. Otherwise it applies it |
| The others | Any input | The leader has passed the last marker of another connection |

The leader's state check therefore covers every entry, whoever made it. It commits once all have verified every reply. A participant that diverges or leaves
removes itself, and the leader starts again in a new slot, with that one's writes as deltas. If the leader diverges, or nothing advances for 5 s, it is handed off alone.

A handoff that only reunites a visit is also a joint replay. If that fails, all connections stay on their emulators.

**Expected, and not needed.**

- A look-ahead from a command to its delta. Waiting before all inputs since the previous marker is as correct, since reads of one version commute.
- The authors of entries. A participant cannot pass an entry of its own before the leader has passed all earlier ones of others, so its last written version identifies it.
- A channel between proxies. The record's compare-and-swap carries the reports, at up to two rounds for each entry of an open connection.

**Found by reading.** A participant first left as soon as a third had canceled, while the leader could still commit on an earlier view. Only the leader ends a replay now.

**Found by an independent tester** (a model). A pause or kill of the slot's host closed up to 8 of 32 healthy connections, because a lost target counted as a divergence. It now only repeats the replay.

**Limits.** A participant's working directory is verified only by its replies. An upload takes those two rounds for each delta: with one of 8 MiB, one run of the trigger took 0.38 s on a saturated machine.
A lost proxy's session stays listed, and costs the leader 5 s. If it is lost during the replay, the other connections stay behind too.

**Tests.** `TestOverlappingWritersMoveToOneSlot` failed before the change with a closed connection. `TestJointReplayModel` was written after the mechanism. It runs two to five machines with
random delays, without a fault and with each of six, and passed 3,000 seeds of each case. It fails if the joint replay, the first or third wait, or the leader's wait before its commit is removed.
The last of those mutants survived until the model's trigger wrote a file.

## Rules in detail

A second, simultaneous login hands the first off (rule `visit`) and attaches to its slot. If that fails, as without a free slot, both stay on emulators, take turns, and see each other's writes, but not each other's processes. Until one writes, they move to a slot as soon as one is free, provided that all can. After that they move when one escalates: up to eight replay into the new slot together, in the order of the log, and each is verified.

A connection that diverges, does not join within 5 s, or is beyond its transcript's limit, stays behind. All others do if one then makes no progress for 5 s, or if a third-party decoy has writes. The slot gets their writes as deltas, and they close at their next command after a write.
