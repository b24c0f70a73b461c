# changelog-5: each output waits while a large file is hashed

State: fixed for a mapping of root's that has ended; open otherwise

- **Found by** an independent tester (a model).
- **Symptom:** echoes took 135 to 164 ms at a load average of 220, beside 100 MB that a program had mapped once, or that a job kept appending to.
- **Cause:** a scan read each file that had ever been mapped, and reads each changed file from its start. The kernel reports no ranges of writes on tmpfs.
- **Fix:** a lease shows when a mapped file of 1 MiB or more has no writer left. Beside 50 MB, a scan then takes 0.5 ms instead of 25 ms.
- **Left:** a file that is being written other than by SFTP, is still mapped, or belongs to another user costs 0.5 ms for each MB. Beyond 512 MiB, its records fail. Reading only the end of a file that has grown was rejected: it misses a simultaneous write to its header, as in SQLite.
- **Tests:** `TestRecordsHaveEachMappingOfALargeFile` and `TestKnownIssueOfAScanThatReadsAWholeFileAfterAnAppend`.
