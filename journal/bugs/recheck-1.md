# recheck-1: a drain soon after a route change reset sessions

State: fixed

Found by an independent tester (a model), as recheck-1: 10 and 12 of 1,200 busy sessions on 4ec3ed9, and 5 on aef2504. None without the route change.

**Cause.** A switch that got a flow's first packet during a move asked the proxies for its owner. The old owner answered with the epoch that it had reserved for its successor. That switch then refused the successor's claim of the same epoch, and passed the old owner's reset. The first guess, that nobody answered, is a second and narrower window, found by reading: the successor listed the session only after the old owner could drop it.

**Fix.** An owner answers with its previous epoch until the move is decided. A successor lists the session before it confirms the move.

**Test.** `TestRouteChangeDuringAMoveResetsNoSession` fails without the first part. The tester's script then had no reset in 2,400 sessions.
