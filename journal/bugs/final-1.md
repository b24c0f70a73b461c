# final-1: a follower keeps the early time of a close that late records have moved

State: fixed

- **Found by:** an independent tester (a model), as final-1, in 1 of 2,212 sessions of a fault run. It was not repeated there.
- **How it showed:** a proxy that had been cut off for 17 s synced a failover at its return. The follower's `proxy_lost` close was 5 s earlier than a later export's, without a retraction.
- **Cause:** such a close is dated at the session's last other event, and the follower has derived its own before the late ones.
- **Fix:** the feed's position keeps the time of each derived close. When late activity moves that, the feed retracts the close and returns the later one. The retraction of [audit-2](audit-2.md) names the kept time too.
- **Cost:** a position grows by about 50 bytes for each session that was lost in the last day, up to 20,000. A close that an earlier build has returned is not corrected.
- **Tests:** `TestFeedReplacesADerivedCloseAfterLateRecords`, `TestFollowerHasTheCloseTimeOfAnExportAfterEachLateRecord`. The fault run was not repeated.
