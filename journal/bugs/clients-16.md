# clients-16: a failover rolls an S7 clock back

State: fixed

Found by an independent tester (a model), as clients-16. The clock lost the time since it was set.

**Cause.** Every S7 request counted as deterministic.

**Fix.** Of the user data functions, only the listed reads do.

**Cost.** Such a session closes when its full host dies.

**Test.** `TestHiddenVolatileValues`.
