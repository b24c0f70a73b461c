# capture-2: an old disk overwrote complete archived segments

State: fixed

Found by an independent tester (a model), as capture-2. After a restore from backup, 30 of 50 sessions were on no disk and in no object.

- **Cause:** An object of another size counted as damaged, and adoption skipped known segments.
- **Fix:** An object is downloaded before it is replaced, and the replacement has all of its intact batches. A longer object replaces the local file, before the node answers for its data. If each has batches that the other lacks, they are merged.
- **Cost:** A starting node reads the archived index of each local segment.
- **Test:** `TestOldDisksDoNotShortenArchivedSegments`, `TestDamagedObjectsStopCountingAsCopies`.
