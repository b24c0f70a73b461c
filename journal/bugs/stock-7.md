# stock-7: one `INSERT DELAYED` cost a departed visit its database

State: fixed

- **Found by** an independent tester (a model).
- **Symptom:** after its host's loss, the visit's MariaDB stayed down, and the log said that a table may be locked.
- **Cause:** the thread of a delayed insert holds its table for 300 s, which a snapshot's flush took for a client's lock.
- **Fix:** the flush ends each such thread once it is idle, and waits up to 2 s for that. The next statement starts another.
- **Cost:** one query of the status in each snapshot. A first version read the process list each time, which fails on a full disk. The idle thread leaves `SHOW PROCESSLIST` early.
- **Test:** `TestSnapshotHasTheRowsOfADelayedInsert`.
