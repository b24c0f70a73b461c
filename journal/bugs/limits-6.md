# limits-6: a snapshot crashed a PostgreSQL with a full disk, and logins were told that their password was wrong

State: fixed

- **Found by:** a model that filled a slot's disk. fleet-6 showed the wrong answer too.
- **How it showed:** a second after the visit had left, its server ended. Each later login got `password authentication failed`.
- **Cause:** the snapshot's `CHECKPOINT` panics without free space. Each refusal by the server then counted as a lock-out, unless its text was on a list of exceptions.
- **Fix:** a slot that runs only servers gets a [reserve](../database-flush.md#disk-space) for its flush. Without 64 MiB free, the snapshot takes no checkpoint and waits for the WAL writer. A visit is locked out only if every attempt was denied with a code for authorization or privileges. Any other login closes, as at a server that is down.
- **Cost:** two requests to the guest in each snapshot of a database. After a restore without a checkpoint, a sequence skips up to 32 values.
- **Left:** a program that fills the last 64 MiB during the checkpoint itself can still end the server.
- **Test:** `TestEachWayOfSavingKeepsTheFilesOfEachSlot`, `TestBrokenDatabaseReportsNoWrongPassword`.
