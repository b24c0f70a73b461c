# fleet-2: removing log files in a shell took PostgreSQL down

State: fixed for logs and a full disk; open for a visit that has removed a program of the start

- **Found by:** a model that ran `rm -rf /var/log/*` at an address with several services.
- **How it showed:** `ps` had shown the server, but each later login was closed. A full disk, or a renamed `tar`, did the same to MariaDB.
- **Cause:** an imitated server starts at its first use, in the visit's changed file system and within its quota. PostgreSQL's script wrote to its log, and waited for a line there.
- **Fix:** that script waits for `postmaster.pid`, and needs no log. A late start has the [disk reserve](../database-flush.md#disk-space), and its files then do not count toward the quota.
- **Cost:** two requests to the guest for each late start.
- **Left:** the start still runs the visit's `bash`, `tar`, `env` and `cp`, and the server's own executable. The guest could unpack the template itself, but the rest needs the start to precede the visit's first write to such a path.
- **Test:** `TestDatabasesStartWithoutLogsOnAFullDisk`; `TestKnownIssueOfADatabaseWhoseStartNeedsTheVisitsPrograms`.
