# capture-9: offline reads omitted unavailable records with status 0

State: fixed

Found by an independent tester (a model), as capture-9. It showed with damaged downloaded objects, and with an evicted segment beside an empty directory.

- **Cause:** The scan's damage was discarded, and any error turned the manifest check off.
- **Fix:** Every batch that a manifest or an index lists must come from some directory. Otherwise the read reports a loss, or is incomplete if a directory had an error.
- **Cost:** None.
- **Test:** `TestOfflineReadReportsBatchesWithoutAnIntactCopy`, `TestOfflineReadOfEvictedRecordsIsIncomplete`.
