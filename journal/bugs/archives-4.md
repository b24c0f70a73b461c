# archives-4: files of a snapshot or a restore were exported as the attacker's

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** `postmaster.opts`, PostgreSQL's lock and shared memory, `server.key` and `/run/systemd/session` were exported as downloads.
- **Cause:** the server's restart and the guest's reboot ran under the recording, and a `chmod` to the same mode gave the key a new change time.
- **Fix:** the server's own files are ignored like its others, the key's mode changes only if it must, and a scan omits the changes of the reboot's interval.
- **Left:** the PIDs of PostgreSQL's background processes change at that restart.
- **Test:** `TestSnapshotAndRestoreReportNoFile`.
