# restore-2: a suspension lost or changed a database

State: fixed

- **Found by:** an independent tester (a model), as restore-2.
- **How it showed:** PostgreSQL was lost after the removal of its log or `chmod 777` of its directory. MariaDB's `AUTO_INCREMENT` fell from 8 to 5.
- **Cause:** the scripts needed the log, the server checks modes when it starts, and InnoDB keeps reserved ids in memory.
- **Fix:** the log is optional, the modes are strict only during the start, and the counters are stored before the shutdown.
- **Cost:** PostgreSQL's background processes still get new PIDs and start times. These are no data of the visit, and a real server's change too whenever one of its backends crashes.
- **Test:** `TestDatabaseIsRestoredAfterUnusualUse`.
