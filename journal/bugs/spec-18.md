# spec-18: a truncated bbolt file turned saving off

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** for a file with one valid meta page and less than two pages, bbolt returns a plain error. It did not count as damage, so `visits.db` and `spool.db` were never replaced, and their content stayed in memory at each start.
- **Other cases:** a record of `visits.db` that is valid JSON of the wrong type, or has a bad address. From reading bbolt, also a damaged version in both meta pages, and a value in the place of a bucket; those two have no test.
- **Fix:** all of these are damage. A record that does not decode no longer hides the later ones.
- **Tests:** `TestDamagedStoreIsReplaced`, `TestStoreWithARecordThatDoesNotDecodeIsReplaced`, `TestTruncatedFileIsReplaced`.
