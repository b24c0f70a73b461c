# tools-2: exports stopped at the first expired session

State: fixed

Found by an independent tester (a model), as tools-2. With a retention, `export files` saved none of the unexpired mails.

- **Cause:** The index outlives records, and a session without any ended the loop.
- **Fix:** Such a session is skipped unless it was named.
- **Cost:** None.
- **Test:** `TestFilesAreExportedOnceAndPastExpiredSessions`.
