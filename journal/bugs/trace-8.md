# trace-8: a client that left during a command had no archive for 11 s

State: fixed

- **Found by:** a model that tested 5e986ed4 on running labs.
- **How it showed:** visits that had left 7 to 11 s before their host's loss were refused.
- **Cause:** the half-closed session kept its lease, and counted as replayable although it closed before any failover.
- **Fix:** [one rule](../slot-archives.md#saving-idle-connections) replaces the predictions: the agent repeats the job while the owners call the visit dirty.
- **Test:** `TestIdleVisitsSurviveTheLossOfTheirHost` has a session whose command sleeps.
