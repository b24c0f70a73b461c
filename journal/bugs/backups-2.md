# backups-2: a transcript omits a write that restores an earlier content

State: fixed

- **Found by:** an independent tester (a model), as backups-2.
- **How it showed:** one machine wrote `first`, `second` and `first` to a file. `sessions show --full` ended at `second`, while `export cowrie` had all three.
- **Cause:** the transcript had its own rule for duplicates, which matched any earlier content of the path.
- **Fix:** it uses the index's rule, as the exports do.
- **Cost:** as in exports, a duplicate after a session's 512th file report is shown.
- **Test:** `TestViewsOmitNoRecords/ssh/restored_content`.
