# changelog-3: writes by `sendfile` and `splice` were in no record

State: fixed, never released

- **Found by** an independent tester (a model).
- **Symptom:** in a slot with over 300 files, a file that Python's `shutil.copyfile` had filled was empty after a host's loss, with no fallback.
- **Cause:** such a slot's scan visits only files with a fanotify event, and an overlay passes these two calls to its upper layer without one.
- **Fix:** seccomp reports their targets, which each later scan visits.
- **Cost:** two context switches for each such call.
- **Test:** `TestRecordsHaveWritesWithoutANewChangeTimeOrAnEvent`.
