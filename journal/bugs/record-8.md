# record-8: after 32 failed moves, a takeover resets idle sessions

State: fixed

Found by an independent tester (a model), as record-8: 5 of 5 idle sessions were reset.

**Cause.** Each attempt raises the epoch without a record, so the checkpoint kept the old one, and the backup's claim was too low.

**Fix.** A failed move renews the checkpoint.

**Cost.** One checkpoint for each failed move.

**Test.** `TestTakeoverAfterManyFailedMoves`.
