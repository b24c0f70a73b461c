# journal-8: a hung server is not detected

State: open

Fixed for a slot's database, and open for external hosts.

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-8.
- **How it showed:** a session whose MariaDB was stopped got no reply and no close.
- **Cause:** the watchdog probed the slot and not its server.
- **Fix:** a database is hung while one of its processes is stopped, or while none is runnable and it answers no new connection. After 13 s the waiting session fails over or closes. The slot stays, since it has the visit's rows and the server may recover.
- **Cost:** a query that sleeps or waits for a lock adds a connection to the server's counters every 4 s. One stopped backend also ends the visit's other sessions that wait that long.
- **Open:** the agent sees no process of an external host. A probing connection does not reach a hung session's process, and a single-threaded server that runs a slow command would fail it, so working sessions would close. A deadlock inside a database that still accepts connections looks like a lock wait for the same reason.
- **Test:** `TestHungDatabaseEndsItsSessionAndKeepsItsRows`, `TestKnownIssueOfAHungExternalServer`.
