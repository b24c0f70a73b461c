# operate-3: an upload that paused for 15 minutes stayed partial

State: fixed

Found by an independent tester (a model), as operate-3. A running index and its followers kept the partial file, while a new index had the complete one.

- **Cause:** the hasher released an idle session, and read it again only for a record with upload data. A typed line, an EOF or an SFTP close is none.
- **Fix:** the index lists the sessions with uploads that it released without a close. Any later record makes it read that session again.
- **Cost:** one row for each such session, and one more read of it. A follower gets the partial file, and then the complete one.
- **Test:** `TestIdleUploadIsCompletedByItsNextRecord`.
