# directory-time: a scan of a busy PostgreSQL sometimes failed

State: fixed, never released

- **Found by** `TestRecordsOfABusyDatabaseHaveEachCommittedRow`, twice, under load.
- **Symptom:** "a program has run in each of 12 attempts to freeze the sandbox", and a fallback.
- **Cause:** the scan trusted a directory's change time on Linux 6.13 and later. At a link or an unlink, tmpfs gives the directory the file's time, which can repeat its own. The scan then kept a name that no longer existed, and took that for a rename in each pass.
- **Fix:** a directory whose time is in the current tick is listed again, on all kernels.
- **Test:** `TestRecordsSurviveShortLivedFiles`, which failed in three of three runs before.
