# changelog-2: the rows of a locked MyISAM table in the database `mysql` vanished

State: fixed for MyISAM

- **Found by** an independent tester (a model).
- **Symptom:** after a host's loss, `mysql.foo` had one of three confirmed rows, with no fallback.
- **Cause:** the scan took each table in a system database for one of the server's.
- **Fix:** it exempts only the server's own tables, by name. A snapshot's flush includes the MyISAM tables of those databases.
- **Left:** that flush skips their Aria tables, so a snapshot that is taken while one is locked can lack its rows. That was read, not reproduced.
- **Tests:** `TestKnownIssueOfRowsThatNoRecordHolds`, which expects the fallback, and `TestSnapshotFailsAtFirstForALockedTableInASystemDatabase`.
