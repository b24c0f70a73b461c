# successor-death: a session whose successor died at once has no end

State: fixed

- **Found by:** a model, once. A proxy was paused, and its standby was killed about 150 ms into the takeover. `sessions list` then showed one reset session with neither `end_time` nor `proxy_lost`.
- **Cause, by reading:** the former owner drops a session without a record. Without the successor's durable `Migration` record, the index still assigns the session to the former owner, which is not lost.
- **Fix:** 5 s after it has dropped a session, a former owner records a close with the reason `proxy_lost` in its own epoch. Any record of a successor voids that.
  It does so after each move, since a standby's statement precedes its first durable record. Without the delay, readers of the feed would get a retraction for many moves.
- **Cost:** one void record for each move.
- **Test:** `TestClientsAreResetIfTheSuccessorDiesBeforeItsClaim`.
