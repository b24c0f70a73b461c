# cancel-failover: a PostgreSQL session that had canceled a statement could not fail over

State: fixed

- **Found by** an independent tester (a model), as a lead: 4 of 8 such sessions closed when a full host was killed.
- **Cause:** a cancel is in no transcript, so a replay ran the statement to its end and could not match the error. `pg_sleep` also
  counted as a call with unknown effects, which forbids the replay of a lost slot.
- **Fix:** a follower is sent a cancel when the reply that it has to match is the error of one. Replaying the cancels themselves
  would let one that came too late hit its statement. The first replay cancels at once. That can hit an earlier statement of the same
  query, so after a divergence the cancel keeps its original delay. `pg_sleep` is known to change nothing.
- **Cost:** about 25 ms of replay for each canceled statement, and the duration of each `pg_sleep` that ran to its end.
- **Limit:** a canceled write is not replayed ([bounds-1](bounds-1.md)), a statement that was canceled after some of its rows diverges, and MySQL's `KILL QUERY` is not replayed, since an
  interrupted statement can keep a part of its writes. Those sessions close, as P54 requires.
- **Test:** `TestSessionFailsOverAfterACanceledStatement`, `TestReplayedCancelKeepsItsDelayAfterADivergence`, `TestCancelWithoutEffectIsNotReplayed`.
