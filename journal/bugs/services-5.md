# services-5: a shell that overlapped a database connection was closed after a shortage of slots

State: fixed

- **Found by:** a model that tested an address with several services as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** a shell had written while no slot was free, beside a database connection. When either escalated, the shell was closed in 6 of 18 combinations of protocols, and now is in none.
- **Cause:** the [joint replay](../joint-replay.md) failed in two ways. If the shell led it, its state check found the files of the server that the other connection had started. If the database session led it, that refused the shell's expected deltas.
- **Fix:** the check ignores unexpected changes in the directories of the databases, and still compares the expected paths there. A database session expects and compares deltas.
- **Left:** a database session has no baseline, so its check does not find a file that only the shell's replay has written.
- **Test:** `TestStateCheckIgnoresTheDatabasesOfOtherSessions`, `TestDatabaseSessionChecksTheDeltasOfAJointReplay`.
