# triage-8: MariaDB's own files became an attacker's payloads

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** a suspension, or a query of `information_schema`, added about 80 payloads to a visit.
- **Cause:** the list of the databases' own files lacked temporary tables and log tables.
- **Fix:** it has them. A file on that list is now recorded if it runs as a script, so that a name hides no payload.
- **Rejected:** recording no write during a snapshot, since a visit's job can write then. Deciding by the writer, since `INTO DUMPFILE` has the same one.
- **Remains:** earlier logs keep those reports.
- **Test:** `TestTemporaryTablesOfMariaDBAreNotRecorded`.
