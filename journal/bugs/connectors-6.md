# connectors-6: the connections of a relayed raw visit reach different servers

State: fixed

- **Found by** an independent tester (a model), as connectors-6.
- **Symptom:** with two raw decoys, 10 of 20 connections missed a key that the visit's first one had set.
- **Cause:** a session with unparsed input was exempt from hidden writes, so nothing pinned its visit.
- **Fix:** unparsed input on a third-party decoy is an unlogged write. The visit is pinned before the next output, or at the close.
- **Rejected:** a hash of the visit's key, which moves visits whenever a decoy is added or is unavailable.
- **Cost:** the first raw reply waits for one proposal to the visit's owners. The visit is refused while its server is down, as a generic one is.
- **Tests:** `TestUnparsedDataIsAnsweredOnlyAfterItsPin`, which replaces `TestUnparsedDataNeedsNoPin` (that expected the bug), and `TestUnparsedDataWithoutAReplyPinsTheVisit`.
