# analysis-4: a resumed SFTP upload was saved out of order

State: fixed

Found by an independent tester (a model), as analysis-4. Its first 8 MiB came last.

- **Cause:** At the memory limit, later writes overtook the buffered ones.
- **Fix:** The lowest buffered writes are appended first, and the expected offset is tracked apart from the size.
- **Cost:** None.
- **Test:** `TestResumedUploadKeepsItsOrder`.
