# operate-1: a full host's restored directory rolled visits back

State: fixed

- **Found by:** an independent tester (a model), as operate-1.
- **How it showed:** a host restarted with an old copy of `data/NAME`, and 4 of 4 visits read their files without a later confirmed write.
- **Cause:** nothing told an old archive from the current one, and the agent adopted any slot of the right name.
- **Fix:** a slot has a generation, which rises at each restore and at each write of its recovery record. Archives and records hold it, and the host reports it. The agent keeps the highest one in `spool.db`, and has an older slot destroyed, so its visit is refused. Of two archives of one slot, the host keeps the newer.
- **Rejected:** the visit's record names only one writer, and then "several", so it cannot date an archive.
- **Cost:** one frame and one value in the spool for each restore, and at most 50 a second for a controller that is being written.
- **Remains:** the generation is on the agent's disk, not at the visit's owners. A rollback of both disks within `return_ttl` is not detected.
- **Test:** `TestOldCopyOfAHostsDirectoryRollsNoVisitBack`, `TestOutdatedSlotIsNotAdoptedAfterARestartOfTheAgent`, `TestRecoveryRollsNoSlotBack`.
