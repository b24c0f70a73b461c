# stress-2: one SQL query exhausts the memory of every cheap host

State: fixed

- **Found by** an independent tester (a model), as stress-2.
- **Symptom:** 500 times `begin; delete from t; rollback` took 3 GiB.
- **Cause:** undo entries of deleted rows were charged to no limit.
- **Fix:** each changed row is charged to the write limit first. One input may also examine only 4 million rows, including those of `SHOW VARIABLES`.
- **Cost:** changes of over about 40,000 rows escalate.
- **Test:** `TestOneInputHasBoundedUndoEntriesAndScans`.
