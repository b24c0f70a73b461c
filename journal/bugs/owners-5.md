# owners-5: a read skipped batches that were only briefly unreadable

State: fixed

Found by an independent tester (a model), as owners-5. It exited with 0 if they returned before it ended. This is a gap in the fix of [capture-6](capture-6.md).

- **Cause:** The audit after the read found the batches, so it reported no loss.
- **Fix:** The audit tells when a node last regained a batch. If that was during the read, the read is repeated, and after three attempts it is incomplete. A takeover's query of last positions also fails if it finds damage.
- **Cost:** Such a read takes longer.
- **Test:** `TestReadIsRepeatedIfDamagedBatchesReturnBeforeTheAudit`, `TestLastPositionsAreRefusedIfTheirScanFindsDamage`.
