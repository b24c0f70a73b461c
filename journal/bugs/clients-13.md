# clients-13: a failover changes a row of a large statement

State: fixed

Found by an independent tester (a model), as clients-13. `now()` after 1 MB of text got the time of the replay.

**Cause.** Only the first fragment was judged.

**Fix.** Fragments, PostgreSQL function calls and unlisted MySQL commands are neither deterministic nor read-only.

**Cost.** Such a session closes when its full host dies.

**Test.** `TestRequestsWithoutTheirWholeCommandAreUnknown`.
