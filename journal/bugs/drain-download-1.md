# drain-download-1: a stalled download ended after a drain had moved it

State: open

- **Found by:** `TestDrainMovesEverySession/nfqueue`, once, in CI of 873b385 at a load average near 100 on 32 cores.
- **Symptom:** the client of `factor 91; seq 2000000` on a full machine was not reading. Its session survived the first drain. In the second, it moved to a proxy that had been ready for 1.3 s,
  and ended there about 25 ms after another session's move. The client printed 65,532 of 14,888,896 bytes. The other 17 sessions survived, and no node logged a related warning.
- **Cause:** unknown. The close reason was only in the capture log, which the test did not print. It now prints the last events of every ended session.
  The time fits a failure of `resumeLease`, or a reset by the client.
- **Not reproduced by,** on later commits: about 20 runs of the test, four of them together on 4 cores and four with a delay beyond the lease grace period;
  and four labs that each added 3 stalled downloads before each of at least 4 drains with a restart.
- **Test:** none that is deterministic.
