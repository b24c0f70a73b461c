# tools-13: `export files ID` listed an upload twice

State: fixed

Found by an independent tester (a model), as tools-13. It also appeared as `written`.

- **Cause:** Written files were compared with the index, which had not hashed the session.
- **Fix:** They are compared with the files just saved.
- **Cost:** None.
- **Test:** `TestFilesAreExportedOnceAndPastExpiredSessions`.
