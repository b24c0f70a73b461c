# closes-1: after a stop without the capture log, the backup resumed closed sessions

State: fixed

- **Found by:** an independent tester (a model), as closes-1. It is a gap in the fix of [history2-1](history2-1.md).
- **How it showed:** a proxy that reached its backup but no capture node got `SIGTERM`. Its clients got a FIN, and 15 of 22 sessions stayed open on the backup.
- **Cause:** the signal ended `replicateSessions`, so no sweep removed the checkpoints of the closed sessions.
- **Fix:** replication continues during the stop. With several switches it still ends, because such a close is silent there and the backup continues the session.
- **Cost:** none was measured.
- **Tests:** `TestStoppingProxyClosesTheSessionsThatItsStandbyRefuses` fails without the fix. `TestStoppingProxyGivesItsSessionsAway` covers two switches. The first case leaves 0 of 16 sessions open.
