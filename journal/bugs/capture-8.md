# capture-8: one byte of the seek table lost a whole segment

State: fixed

Found by an independent tester (a model), as capture-8. All 330 batches counted as corrupt, although `zstd -d` restored them.

- **Cause:** The table was trusted, and without it the file was read as uncompressed.
- **Fix:** The table's lengths must add up. Otherwise the frames are found by their magic number and block headers.
- **Cost:** Each read of such a file decodes all of it.
- **Test:** `TestDamagedSeekTableLosesNoFrame`.
