# journal-9: sessions stall for 30 s when a full host is paused or loses power

State: fixed for the sessions that a replay can restore. The others wait for their host, as they must.

- **Cause:** only the end of its lease failed a primary, and the lease outlasts a pause so that a slot with hidden state survives one.
- **Fix:** a waiting session is replayed while its primary stays, and switches once the replay is verified. [The journal](../unresponsive-hosts.md) has the options and figures.
- **Cost:** the old slot may run the unanswered input when its host resumes, so that input's programs can be recorded for both machines.
- **Test:** `TestSessionsLeaveAnUnresponsiveHostOnlyIfAReplayRestoresThem`, `TestUnresponsiveSlotIsClosedOnlyAfterAVerifiedReplay`,
  `TestSessionWaitsForAnUnresponsiveSlotThatNoReplayReplaces`.
