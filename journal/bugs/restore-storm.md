# restore-storm: a login times out while many suspended slots are restored

State: fixed

- **Found by:** an independent tester's (a model's) promise check on b3f79f7. Another reproduced it on 68e6b92.
- **How it showed:** 180 MariaDB visits returned together to a restarted full host that was pinned to one CPU. 177 logins were closed, most with "the decoy host does not answer opens within 35s". Each of them read its row at the next login. Of 120 visits, none was closed, and the slowest took 33 s.
- **Cause:** the agent's timeout of an open includes the restore of its slot. Restores have no concurrency limit, so they all finish late. With two logins at a time, all 180 were served.
- **Fix:** a host runs one restore for every two processors, for the oldest connection first. A restore outlives the open that started it. After 2 s an open is refused with `ErrRestoreQueued`, if its restore runs or the queue has advanced, and the proxy repeats it with a new timeout. No timeout of an open depends on a restore any more.
- **Wrong guess:** a queue alone. It left one slow restore, as on a slow disk, inside the agent's 35 s.
- **Evidence:** in the original scenario, all 180 logins read their row, the last after 97 s. The former script, which delays one restore by 38 s, got its row.
- **Tests:** `TestSlowRestoreReportsItsProgress`, `TestRestoresRunInTheOrderOfTheirConnections`, `TestStuckRestoresReportNoProgressAndSpeculationYields`, and the delayed restores in `TestDepartedVisitsSurviveTheLossOfTheirFullHost`.
