# erased-fences: an erased capture node forgot its fences

State: open

Found by the author of the fix of [owners-4](owners-4.md) (a model), by reading.

- **Cause:** a fence was only on the disks of the nodes that had received it.
- **Fix:** a starting node copies its peers' fences before it admits writers, and its catch-up waits for those of every peer.
- **Cost:** a node that starts beside a silent peer accepts writes 400 ms later.
- **Still open:** one holder is erased, the others are silent, and a further machine never had the fence. A node cannot tell that from having no fence, so it would have to refuse all writes while a peer is down.
- **Test:** `TestFenceSurvivesTheReplacementOfEveryDisk`.
- **Expected failure:** `TestKnownIssueOfAFenceWhoseHoldersAreErasedAndStopped`.
