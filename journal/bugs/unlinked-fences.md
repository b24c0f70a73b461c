# unlinked-fences: with more than eight capture nodes, an added node hid a fence

State: fixed

- **Found by:** a developer, by reading the fix of [revoke-2](revoke-2.md).
- **How it showed:** in the test below, a former owner counted a record of a fenced session as durable while the fence's only holder was stopped.
- **Cause:** only an append connection reported a node's disk, and a writer has those to eight nodes. Any other node counted as one of the two machines that must list the fences, however new its disk was.
- **Fix:** a node sends its disk's version with the list. The writer counts it only for streams that are younger than the disk, and not at all if it has seen another disk or a later counter there.
- **Cost:** one more frame in `list-fences`, on request. A node of an earlier build omits it, and counts as before. Older sessions wait for a second old machine, as in a smaller ring.
- **Test:** `TestFenceAppliesWhileItsOnlyRemainingHolderIsStopped/replaced_by_more_nodes_than_a_writer_uses`.
