# recovery-1: an index omits sessions that return from the archive

State: fixed

Found by an independent tester (a model), as recovery-1. After `retention` was lowered and raised again, an existing index listed 0 of 7 sessions, with status 0.

- **Cause:** the index deleted the expired sessions, but its cursors still covered their batches.
- **Fix:** it remembers the removed session with the latest activity, which any longer retention restores. If the log has that session's old records again, the index is emptied and rebuilt. A hasher in another process notices the new generation.
- **A second cause:** capture nodes served those records again only after a restart, because they remembered only the retention of their last adoption. They now remember a shorter one.
- **Rejected:** removing the batches from the cursors would apply other sessions' records in them twice.
- **Cost:** one small read of the log for each command, or every 5 s in a follower, once a session has expired. An index from which an earlier release deleted the sessions needs `sessions index --rebuild`.
- **Tests:** `TestSessionThatReturnsToTheLogIsIndexedAgain`, `TestLongerRetentionAdoptsExpiredSegmentsWithoutARestart`.
