# trace-2: an idle session that had changed proxy got no archive

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** its visit was refused after its host's loss, 40 s later.
- **Cause:** only a relay's own dirty mark started its idle saver, and a successor had made none.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost`.
