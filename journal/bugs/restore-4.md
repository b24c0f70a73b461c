# restore-4: a stop of the host during a slow query lost the database

State: fixed

- **Found by:** an independent tester (a model), as restore-4.
- **How it showed:** after SIGTERM during `SELECT pg_sleep(8)`, the visit and its committed rows were gone.
- **Cause:** a statement that outlived its connection prevented the suspension.
- **Fix:** the shutdown ends such a statement, which no client has seen confirmed. Stopped processes of the server are continued first.
- **Cost:** an eviction also rolls back a departed client's running statement.
- **Test:** `TestDatabaseIsRestoredAfterUnusualUse`.
