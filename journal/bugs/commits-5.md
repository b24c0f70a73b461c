# commits-5: a session that was taken over while idle got no archive

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** its visit was refused after its host's loss, 20 s later.
- **Cause:** as in [trace-2](trace-2.md).
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost`.
