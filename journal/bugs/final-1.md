# final-1: a follower keeps the early time of a close that late records have moved

State: open

- **Found by:** an independent tester (a model), as final-1, in 1 of 2,212 sessions of a fault run. It was not repeated there.
- **How it showed:** a proxy that had been cut off for 17 s synced a failover at its return. The follower's `proxy_lost` close was 5 s earlier than a later export's, without a retraction.
- **Cause:** such a close is dated at the session's last other event, and the follower has derived its own before the late ones.
- **Not attempted:** the feed's position could keep the time of each derived close, and retract one that differs, as [audit-2](audit-2.md) does for another reason.
- **Test:** `TestKnownIssueOfADerivedCloseBeforeLateRecords`.
