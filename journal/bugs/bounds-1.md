# bounds-1: a failover after a canceled INSERT changed a committed row's id

State: fixed

- **Found by** an independent tester (a model), as bounds-1. The fix of cancel-failover had caused it.
- **Cause:** the replay assumed that a canceled statement leaves nothing. Sequences are not transactional, so their values depend on
  when the cancel came. `statement_timeout` had the same effect before that fix.
- **Fix:** only a read-only statement is canceled in a replay. An interrupted write forbids the replay of its slot.
- **Cost:** such a session closes with its host.
- **Test:** `TestInterruptedWriteForbidsAFailover`, `TestSlotWithACanceledWriteIsNotReplayed`.
