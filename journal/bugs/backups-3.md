# backups-3: `export files` without IDs omits the recorded files of cheap sessions

State: fixed

- **Found by:** an independent tester (a model), as backups-3.
- **How it showed:** a session appended to `authorized_keys` on an emulator. `export files ID` saved the file, and `export files` nothing, with status 0.
- **Cause:** the command read written files only of sessions on the full tier, but a visit's slot also reports those of a cheap session.
- **Fix:** it reads each session for which the index has a file report.
- **Test:** `TestViewsOmitNoRecords/ssh/cheap_session`.
