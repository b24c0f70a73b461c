# views-2: a report of a handoff's loser hides a write just after the handoff

State: fixed

- **Found by:** an independent tester (a model), as views-2.
- **How it showed:** a file got an earlier content again 0.6 s after a contested handoff, and was run. Views ended at the version before, in 6 of 9 sessions with a discard. The log has the report.
- **Cause:** reports do not say which write they describe, so equal ones pair by time.
- **Attempt:** the fix of [backups-1](backups-1.md) limits that to 2 s. A shorter limit would repeat files, since a report takes 1 s.
- **Test:** the case at 11 s of `TestLosersReportStandsForNoWriteAfterTheCompetition`.

## Later fix

[Reports name their leg](../attribution.md), and only a promoted leg's are shown. No reports are paired. Test: `TestLosersReportHidesNoWriteOfTheWinner`.
