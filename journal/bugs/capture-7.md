# capture-7: a deleted open segment kept acknowledging writes

State: fixed

Found by an independent tester (a model), as capture-7. New replies had one copy for up to 10 minutes.

- **Cause:** The appender wrote to the unlinked file, and damage in an open segment was only reported.
- **Fix:** Each commit checks the link count. Damage seals and scrubs an open segment, and a check every second finds a missing file without a read.
- **Cost:** One `statx` for each group commit.
- **Test:** `TestDeletedOpenSegmentAcknowledgesNothing`, `TestDeletedOpenSegmentIsRepairedWithoutARead`.
