# store-9: an idle session that wrongly counted as replayable had no archive

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** after `SHOW VARIABLES` or `stat -f /`, the host's loss ended the visit.
- **Cause:** as in [trace-4](trace-4.md).
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost`.
