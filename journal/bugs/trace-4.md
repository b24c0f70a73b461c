# trace-4: an idle session that had read a volatile file was lost with its host

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** after `cat /proc/net/tcp`, the visit had neither an archive nor a replay.
- **Cause:** a session with deterministic writes got no archive, although no replay reproduced its replies.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost`.
