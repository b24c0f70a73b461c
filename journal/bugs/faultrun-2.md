# faultrun-2: sessions that began in a partial partition stayed open after their reset

State: fixed

Found by an independent tester (a model), as faultrun-2: 17 of 17, 30 s after the partition.

**Cause.** The fix of [owners-6](owners-6.md) skipped connections that were newer than the loss, although the switch resets those too.

**Fix.** They get the same keepalive. The test then failed once under load, probably because a lost keepalive was repeated only after 75 s. That now takes 5 s.

**Test.** `TestOnlyResetSessionsEndInAPartialPartition/later_sessions`.
