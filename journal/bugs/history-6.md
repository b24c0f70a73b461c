# history-6: a returning proxy made the agent destroy a moved session's slot

State: fixed

- **Found by:** an independent tester (a model), as history-6.
- **How it showed:** the visit's next login found no file, and no agent had logged a reset.
- **Cause:** an agent kept one retained slot per visit, so a delayed request to retain an old follower displaced the current slot.
- **Fix:** retention is a flag of each slot. Only the session that has replaced a slot in the record discards it, and only while it has no lease.
- **Cost:** a former owner's slot lasts until its expiry or eviction.
- **Test:** `TestLateRetentionDestroysNoOtherSlotOfTheVisit`.
