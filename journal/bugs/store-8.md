# store-8: an idle reader prevented its visit's archive

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** another connection wrote and left, and the host's loss 30 s later ended the visit.
- **Cause:** the reader had never marked the slot, so it had no idle saver, and its lease kept the agent from sending a job.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost`.
