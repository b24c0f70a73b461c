# archives-9: a snapshot restarted PostgreSQL under a background job

State: fixed

- **Found by:** a model that tested an address with several services as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** after an SSH logout, a job's `psql` got `terminating connection due to administrator command`, and five of its six inserts never ran. A loop of short calls was refused three times in 100.
- **Cause:** an unlogged table needs a clean shutdown, which waited only for the proxy's connections.
- **Fix:** once a program of the slot has connected to PostgreSQL, the restart waits until only servers run.
- **Second fix:** until then the visit had no archive at all. Beside a client, a snapshot now [dumps the unlogged tables](../database-flush.md) instead. If that fails, only this database stays down at a restore.
- **Rejected:** waiting for every program, since a miner beside an unlogged table would then prevent all archives; and looking for backends, which misses a loop between two calls.
- **Left:** a job whose first connection falls into the restart is refused. A client on the Unix socket counts only if its name is that of one of PostgreSQL's programs.
- **Test:** `TestSnapshotDoesNotRestartPostgreSQLUnderALocalClient`, which expected a refused snapshot and now expects its rows, and `TestSnapshotBesideASessionHasUnloggedRows`.
