# erased-fences: an erased capture node forgot its fences

State: fixed

Found by the author of the fix of [owners-4](owners-4.md) (a model), by reading. A review of the code (a model) found the second part again.

**Symptom.** A former owner's record became durable after its session was fenced, so it could acknowledge input that the successor's records void.

**Cause.** A fence was only on the disks of the nodes that had received it.

**First fix.** A starting node copies its peers' fences for up to 400 ms before it admits writers, and its catch-up waits for those of every peer.
That left one case: a holder is erased, the others are silent, and a further machine never had the fence.

**Second fix.** Only a stream that is older than the disk can have lost a fence, and only its writer knows which those are. Each disk has an id, and a counter that
rises every 5 s while the node is caught up. A writer that sees a new, replaced or restored disk counts no record of its earlier streams as durable
until two other machines, or all nodes, have listed its fences.

**Rejected.** A node that refuses writers until it has heard its peers would stop new sessions too, after any restart beside a stopped node.

**Cost.** A node that starts beside a silent peer accepts writes 400 ms later. If a disk is new while only one other machine answers, earlier sessions stall until a second
answers or is removed from the deployment. Each node syncs a small file, `version`, every 5 s.

**Limit.** A copy of the disk that has the last counter that the writer saw looks like a restart. It would have to be taken between 5 s before the owner is cut off and the fence,
and be restored while the other holders are silent. The same holds for a restored node that the writer has never reached.

**Tests.** `TestFenceSurvivesTheReplacementOfEveryDisk`, `TestFenceAppliesWhileItsOnlyRemainingHolderIsStopped`, and for the cost `TestSessionContinuesAfterARestartBesideAStoppedNode`.
