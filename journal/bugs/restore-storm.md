# restore-storm: a login times out while many suspended slots are restored

State: open

- **Found by:** an independent tester's (a model's) promise check on b3f79f7. Another reproduced it on 68e6b92.
- **How it showed:** 180 MariaDB visits returned together to a restarted full host that was pinned to one CPU. 177 logins were closed, most with "the decoy host does not answer opens within 35s". Each of them read its row at the next login. Of 120 visits, none was closed, and the slowest took 33 s.
- **Cause:** the agent's timeout of an open includes the restore of its slot. Restores have no concurrency limit, so they all finish late. With two logins at a time, all 180 were served.
- **Not attempted:** limiting concurrent restores, or extending the timeouts of agent and proxy while the host makes progress.
- **Test:** `test/knownissues/restore/06_slow_restore_closes_login.py`.
