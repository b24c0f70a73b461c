# bounds-3: a damaged page without events discarded the whole spool

State: fixed

Found by an independent tester (a model), as bounds-3: 0 of 40 events reached the log.

- **Cause:** bbolt panics on a damaged freelist while it holds the file's lock, so the copy of [spool-read](spool-read.md) could not open the file. Nothing reported that.
- **Fix:** the agent releases the lock, and logs a file of which it can read nothing.
- **Cost:** none. Events below a damaged branch page are still only in `spool.db.damaged`. A scan of raw pages would also find freed ones, and send expired events again.
- **Test:** `TestEventsOfAFileWithADamagedFreelistAreLogged`.
