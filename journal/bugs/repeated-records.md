# repeated-records: a retraction also named the record that replaced its original

State: fixed

Found by `TestEvidenceEqualsTheRecordOfALoad`, in 1 of 2,035 facts of one run.

- **Symptom:** after a takeover, a follower had a command twice, with one timestamp, and then its retraction. A consumer that deletes what a retraction names lost the command.
- **Cause:** a new owner repeats the records that may not be durable, with their times. The feed returned the repetition, and retracted the original.
- **Fix:** the feed omits both. It looks for the original at the first record of an epoch, which can be a page before the migration.
- **Rejected:** a later time for the repetition, which could equal that of the next original, and would leave the command twice for a consumer that ignores retractions.
- **Test:** `TestRecordThatANewOwnerRepeatsIsNeitherRetractedNorReturnedAgain`.
