# rv-4: after the owners' disks had been full, a departed visit waited up to a minute for its archive

State: fixed

- **Found by:** a model that tested the fixes of this round on running labs. 5e986ed4 has it too.
- **How it showed:** the three agents' disks were full for 35 s after a visit had written and left. Its host was destroyed 15 s after `health` had passed again, and the visit was refused, 2 of 2 times.
- **Cause:** each job took a snapshot, which the owners refused. The proxy reported that like an oversized slot, so the agent doubled its delay up to 60 s. Nothing shortened it when the space returned.
- **Fix:** if the owners report no space, the proxy first offers them an archive of one byte. If they refuse that, it takes no snapshot and reports nothing, so the agent repeats the job each second. The schedule is unchanged: each failed snapshot still doubles the delay.
- **Rejected:** a lower limit of the delay, which would freeze an oversized slot more often. Skipping the snapshot whenever `RemainingBytes` is 0: that value is for deltas, so a visit whose log fills its quota would never get the archive that frees it.
- **Cost:** while the owners are full, each departed visit without an archive costs a read of its record and up to two refused writes every second, instead of ever rarer snapshots. That was not measured at scale.
- **Fix for owners with too little space:** they still cause the backoff of snapshots, but not of jobs. The failure's report has twice their space plus 1 MiB, the jobs go on each second with that minimum, and one that finds it takes a snapshot at once. An oversized slot therefore costs a read of its record each second. Space that suffices, but has not doubled, is still used up to a minute late.
- **Test:** `TestArchiveFollowsTheReturnOfTheOwnersSpace`, which without the fix counts 14 snapshots and finds the visit dirty. `TestOversizedSlotIsFrozenRarely`, `TestOneFullOwnerDelaysNoArchive` and `TestArchiveReplacesALogThatLeavesNoSpaceForDeltas` guard what must not change. `TestArchiveFollowsTheEndOfAShortageOfSpace` covers too little space.
