# reboots-2: a rebooted database was served without committed rows

State: fixed

- **Found by:** an independent tester (a model), as reboots-2.
- **How it showed:** after an eviction, 4 of 4 visits read their `MEMORY` table as empty. Once, an unlogged table was empty after a host's crash.
- **Cause:** the forced shutdown of journal-1 keeps only files, and PostgreSQL empties unlogged tables if it was killed.
- **Fix:** a rebooted database's files are checked for both cases before its server starts. That database stays down, and the visit's other services work. With a shell, the visit can start it.
- **Cost:** the visit's other tables are unreachable too, also if the table was empty. That loss remains part of journal-1. Converting `MEMORY` tables around the shutdown was not tried.
- **Not changed:** `SET GLOBAL` reverts and a sequence skips its cached values, as after any reboot.
- **Test:** `TestDatabaseThatARebootWouldEmptyIsNotRestored`.
