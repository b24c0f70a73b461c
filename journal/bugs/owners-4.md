# owners-4: while a switch is down, a lost proxy machine's idle sessions are reset

State: open

Found by an independent tester (a model), as owners-4: 12 of 12, after 3.3 s. The fix of takeover-15 caused it, and stays, since that bug lost acknowledged input.

**Cause.** A proxy that has not exited may acknowledge through a switch that cannot be told to fence it. Nobody can tell a stopped switch from one whose kernel still forwards.

**Left to try.** A fence at the capture nodes: the backup's read of the log would also make them refuse the former owner's records of those sessions, durably.
The writer would have to rebuild a refused batch without them.

**Test.** `test/knownissues/owners/04_stopped_spare_switch_prevents_takeover.py` is expected to fail.
