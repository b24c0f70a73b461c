# trace-1: a proxy's crash during a login blocked the archive for 30 s

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** the visit was refused after its host's loss, 15 s later. [trace-2](trace-2.md), [3](trace-3.md), [4](trace-4.md), [5](trace-5.md), [8](trace-8.md), [9](trace-9.md), [store-8](store-8.md), [9](store-9.md), [commits-5](commits-5.md) and [late-archive](late-archive.md) are of the same kind.
- **Cause:** the lost proxy's lease lasted for `lease_grace_period`, and the agent sent no job for a slot with a lease.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty. The host takes the snapshot beside idle sessions, also spliced ones, and an account query postpones no job.
- **Cost:** see the rule.
- **Test:** `TestModel` in `slotarchive`, which leaves leases behind and bounds the time to a copy; `TestArchiveJobsNeverEndWhileTheirSlotExists`; `TestAccountQueriesPostponeNoArchiveJob`; `TestSplicedVisitSurvivesTheLossOfItsHost`.
