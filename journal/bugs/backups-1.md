# backups-1: a report of a handoff's loser hides the winner's later write

State: fixed

- **Found by:** an independent tester (a model), as backups-1. It is a regression of the fix of [exports-1](exports-1.md).
- **How it showed:** only the loser had reported a version of a file. When the attacker wrote that content again 4 s later, `export cowrie` omitted it.
- **Cause:** the loser's report paired with an equal one of the winner from any later time.
- **Fix:** the winner's report pairs only up to 2 s after the discard. A recorder reports a file 1 s after its last change.
- **Cost:** a winner's report that is delayed further can repeat an earlier version.
- **Test:** `TestLosersReportStandsForNoWriteAfterTheCompetition`.
