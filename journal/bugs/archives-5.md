# archives-5: an unlogged table and ALTER SYSTEM prevent every archive

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** such a visit ended with its host, with the rows of its ordinary tables.
- **Cause:** an unlogged table needs a clean shutdown, and the server was never restarted with a changed configuration, which could keep it down.
- **First fix:** a snapshot restarted it if a reload could apply `postgresql.auto.conf`. That left other settings and files, and applied a setting before the visit's reload.
- **Fix:** the data directory has a copy of the configuration as of the machine's boot. A restart links those files in for the start, puts the visit's files back, and sends `SIGHUP` if the visit had reloaded. A reload survives any error in them.
- **Rejected:** `CREATE DATABASE ... STRATEGY file_copy` flushes unlogged tables without a restart, but takes transaction ids, and the restore would have to hide the initialization forks from its recovery.
- **Left:** after one reload, later changes take effect at a snapshot too. A slot that 8d213c5 suspended has no copy, and keeps the bug.
- **Test:** `TestSnapshotHasUnloggedRowsAfterAChangeOfTheConfiguration`.
