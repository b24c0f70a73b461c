# audit-1: a login during a host's stop lost a saved visit

State: fixed

- **Found by:** an independent tester (a model), as audit-1.
- **How it showed:** 11 of 623 visits of a fault run were refused for good, although their host had saved their slots and started again.
- **Cause:** an agent reports the slots of a stopped host as gone. While the writer was a member of the visit, a login then removed the slot from the record, expecting another. A writer that closes, or its former proxy, supplies none.
- **Fix:** the record keeps the removed slot as `missing_slot`, until the writer publishes another or confirms a write. A login that finds neither a slot nor a writer asks the agent for that slot, and restores it if it exists.
- **Cost:** one optional field in the record. A writer on an emulator changes the record once more before its next write.
- **Test:** `TestLoginDuringAHostsStopKeepsTheSlotOfAMovedWriter`, `TestMissingSlotIsRestoredOnlyWithoutALaterWrite`.
