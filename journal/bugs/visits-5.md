# visits-5: a slow transcript never reaches a slot

State: fixed

Found by an independent tester (a model), as visits-5, and again as history-12. After `sleep 52` and a write, each login hung and the write
was lost.

**Cause.** The follower was closed 10 s after the session, and each copy after 50 s, whatever their progress.

**Fix.** Both timeouts count from when the next entry is due, given the primary's latency. A copy that stalls gets more time at its next
attempt.

**Cost.** A closed session keeps its slot for as long as its replay takes.

**Test.** `TestCopyHasTheSessionsStateOrFails`, `TestFollowerGetsTheHalfCloseAndOutlastsTheCloseTimeout`.
