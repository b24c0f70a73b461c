# revoke-2: adding a capture node stalled every open session, although two other machines answered

State: fixed

Found by an independent tester (a model), as revoke-2. It is a regression of the fix of [erased-fences](erased-fences.md).

**Symptom.** One capture node was down, and the proxies had seen a new disk since. Adding a node at any later time stalled all open sessions, which closed after 120 s.

**Cause.** A writer kept one set of nodes that may lack fences, with one end time. The earlier disk stayed in the set while the stopped node could not answer,
and the added node's end time then applied to it too. So it did not count even for streams that were younger than it.

**Fix.** Each node has its own end time. A stream continues once two machines whose disks are older than it, or all nodes, have listed the fences, while older streams still wait.
A new disk also cancels the running attempt and its backoff. A node whose disk the writer has not yet seen is not one of the two machines.

**Cost.** None beyond that of erased-fences.

**Larger rings.** [unlinked-fences](unlinked-fences.md) covers the nodes to which a writer has no link.

**Test.** `TestAddedNodeDoesNotStallASessionThatIsYoungerThanTwoDisks`, which also checks that an older session still waits.
