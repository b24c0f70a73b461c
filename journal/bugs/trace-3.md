# trace-3: an idle uploader was lost with one machine

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** after an upload of 2 MiB, the loss of the machine with its proxy and its host ended the visit.
- **Cause:** a replayable session got no archive, but its standby lacked so long a transcript.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty. The log stays beside the archive for a failover.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost` and `TestArchivedSessionFailsOverBeforeALoginRestores` cover the cause.
