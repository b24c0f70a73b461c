# late-archive: a departed visit had no archive after 11 s

State: fixed

- **Found by:** a model's check of the promises under faults.
- **How it showed:** once in 529 visits of [a fault check](../final-promise-check.md#finds), while another machine was down.
- **Cause:** probably [trace-9](trace-9.md), which has the same pattern. That instance was not reproduced. By reading, a lost `SlotRenew`, a lost proxy's lease or a job that was sent to a dead proxy had the same effect.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty. It depends on none of these.
- **Test:** `TestModel` in `slotarchive`, which loses jobs and reports; `TestArchiveJobsNeverEndWhileTheirSlotExists`.
