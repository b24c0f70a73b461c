# machines-6: one escalation reset four whole machines

State: fixed

- **Found by:** an independent tester (a model), as machines-6.
- **How it showed:** all four departed visits lost their values for one new session.
- **Cause:** each hedged open evicted while the first waited for its reset.
- **Fix:** a session that has or awaits a slot on a working machine evicts nothing, nor does the repetition of a diverged replay that saves no write.
- **Failed attempts:** protecting only against hedges still lost two visits: the late replay diverged, and its second attempt evicted.
- **Cost:** such a session stays on its emulator if no slot is free.
- **Test:** `TestOnlyASessionWithoutASlotEvictsAVisit`.
