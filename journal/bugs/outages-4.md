# outages-4: a follower keeps an upload and a close that late records have changed

State: fixed

- **Found by:** an independent tester (a model), as outages-4. It is a remaining case of [final-1](final-1.md).
- **How it showed:** after a proxy's partition of 7 s during SFTP uploads, a follower's partial `file_upload` and close were about 8 s earlier than a later export's, in 6 to 15 of 40 sessions. Once, after a partition of 1.4 s, a completed upload also had a false `partial` event.
- **Causes:**
  - An interrupted upload was dated at the close that its proxy logged at its return.
  - The index ignored a file of which only the time had changed.
  - The feed never retracted a file that it returned again.
  - A former owner's void close ended the uploads, and only further upload data made the hasher read the session again.
- **Fix:** a late `proxy_lost` close dates no upload. The index saves a changed time, and hashes a session with files again at its migration. The position keeps the time of each file, and the feed retracts the version that it replaces. The close follows as in final-1. Index version 6 rebuilds earlier results.
- **Also fixed:** a filtered follower that first selected a session by its late records got the retraction of a close that it had never read.
- **Cost:** a position grows by about 60 bytes for each file of the last 5 minutes and each partial one of the last day, up to 50,000.
- **Second fix:** a replacement with the same time was not preceded by a retraction, which would have named both. Its event is now dated 2 µs later, so a consumer needs no new field. A new export has the time without that.
- **Not corrected:** a file that a build before 8d213c5 has returned, whose position has no time by which to name it; and one that consists only of void records, which is known only from reading the code.
- **Tests:** `TestFollowerHasTheUploadsAndCloseOfANewIndexAfterLateRecords`, `TestRetractionOfAnUploadNamesItsEvent`, `TestReplacementWithTheSameTimeRetractsOnlyTheEarlierUpload`. `TestIdleUploadIsCompletedByItsNextRecord` now also expects the retraction.
