# successor-death: a session whose successor died at once has no end

State: open

- **Found by:** a model, once. A proxy was paused, and its standby was killed about 150 ms into the takeover. `sessions list` then showed one reset session with neither `end_time` nor `proxy_lost`.
- **Cause, by reading:** the former owner drops a session without a record. Without the successor's durable `Migration` record, the index still assigns the session to the former owner, which is not lost.
- **Untried:** the former owner records a close in its own epoch when it drops a session without the standby's statement. A successor's records would void it.
- **Test:** none. `TestClientsAreResetIfTheSuccessorDiesBeforeItsClaim` has the same faults.
