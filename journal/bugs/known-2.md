# known-2: departed visits were reset although slots were free

State: fixed

- **Found by:** the project's own records, as known-2.
- **How it showed:** with 32 slots, some of 30 returning visitors found no file.
- **Cause:** agents reset idle slots to keep a quarter for speculation, or a quarter of the whole machines clean.
- **Fix:** slots have no such reserve. Whole machines reset a written visit ahead of demand only in a storm: eight leases within the time of one reset.
- **Cost:** a full decoy takes no speculative follower. Outside a storm, a session can wait for the reset of a whole machine.
- **Test:** `TestNoDepartedVisitIsResetWhileASlotIsFree`, `TestEvictionOrder`, `TestReserveResetsNoWrittenVisitWithoutDemand`.
