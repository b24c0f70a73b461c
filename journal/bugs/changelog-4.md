# changelog-4: an empty MyISAM or Aria table kept a busy visit dirty

State: fixed while the table is not written

- **Found by** an independent tester (a model).
- **Symptom:** after `CREATE TABLE ... ENGINE=MyISAM`, each output fell back, and the visit's shell files ended with its host.
- **Cause:** the scan judged the table by its engine alone.
- **Fix:** it reads the open count of the index file, which a first write sets and a snapshot's flush clears.
- **Left:** each write to such a table has one copy until the next snapshot, since the files do not show whether it is locked. A `MEMORY` or unlogged table still makes each record fail, even if it is empty.
- **Tests:** `TestRecordsContinueBesideTablesWithoutALogThatAreNotWritten` and `TestKnownIssueOfRowsThatNoRecordHolds`.
