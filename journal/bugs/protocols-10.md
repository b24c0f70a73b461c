# protocols-10: a failover rewrites a versioned table's history

State: fixed

Found by an independent tester (a model), as protocols-10. `FOR SYSTEM_TIME AS OF` found no row.

**Cause.** `WITH SYSTEM VERSIONING` stores clock values, and was not listed.

**Fix.** It is.

**Cost.** Such a session closes when its full host dies.

**Test.** `TestHiddenVolatileValues`.
