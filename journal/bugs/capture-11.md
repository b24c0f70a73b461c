# capture-11: a transient read error gave a short result or a lasting loss

State: fixed

Found by an independent tester (a model), as capture-11. One EIO omitted 20 sessions with status 0. A block that failed for 15 s stayed lost after a restart.

- **Cause:** The scrub found nothing wrong and the scan went on. A scrub never added batches.
- **Fix:** The scan reads the segment again, and fails if that does. An index lists its damaged batches, which are checked again with backoff. Their file is neither compressed nor evicted while they have no other copy.
- **Cost:** The index has an optional `damaged` field.
- **Test:** `TestTransientReadErrorOmitsNoRecord`, `TestLossEndsWhenTheDiskIsReadableAgain`.
