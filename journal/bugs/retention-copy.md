# retention-copy: raising the retention left one copy

State: fixed

Found by an independent tester (a model), by reading.

- **Cause:** a node reported its expired batches as held for ever, so a peer's copy that had not expired yet stayed the only one.
- **Fix:** the file `expired` records the retention. Under a longer one its batches no longer count as held, and the node's incarnation changes, so that peers count again.
- **Cost:** a restored copy stays for a whole retention.
- **Later fixes:** [revoked-release](revoked-release.md) and [unknown-retention](unknown-retention.md).
- **Test:** `TestLongerRetentionRestoresTheCopyThatExpiredFirst`. `TestRepairRestoresOnlyUnexpiredSegments` required the bug, and now keeps the retention during its check.
