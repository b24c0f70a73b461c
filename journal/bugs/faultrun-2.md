# faultrun-2: sessions that began in a partial partition stayed open after their reset

State: fixed

Found by an independent tester (a model), as faultrun-2: 17 of 17, 30 s after the partition.

**Cause.** The fix of [owners-6](owners-6.md) skipped connections that were newer than the loss, although the switch resets those too.

**Fix.** They get the same keepalive. A lost one is repeated after 5 s instead of 75 s, and the test drops the first ones.

**The test failed intermittently,** in 17 of 50 runs on an idle machine, and once in CI. The first guess, a lost keepalive, was wrong. The route changed within 40 ms of the last reply, so the delayed ACK of the client that should stay silent reached the cut-off switch, which reset it like the others. In 21 instrumented runs, exactly the 5 with unacknowledged replies failed. The test now waits for those ACKs, and passed 45 of 45 runs.

**Test.** `TestOnlyResetSessionsEndInAPartialPartition/later_sessions`.
