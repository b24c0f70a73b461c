# recheck-1: a drain soon after a route change resets sessions

State: open

Found by an independent tester (a model), as recheck-1: 10 and 12 of 1,200 busy sessions on 4ec3ed9, and 5 on aef2504. None without the route change.

**Cause,** by reading: `checkResets` passes a reset when it finds no owner, which may happen during a move.

No fix has been attempted. `test/knownissues/recheck/01_drain_after_route_change_resets_sessions.py` is expected to fail.
