# capture-13: batches that expired on removed nodes were reported as lost

State: fixed

Found by an independent tester (a model), as capture-13. Removing two drained nodes at once failed `health` and all analysts' commands.

- **Cause:** Other nodes learned of an expiry only in an audit.
- **Fix:** Nodes announce released batches as they do new ones, and are drained only once a remaining node has saved them.
- **Cost:** A new `release` operation: a node with expired batches drains only beside an upgraded one.
- **Test:** `TestBatchesThatExpiredOnRemovedNodesAreNotLost`.
