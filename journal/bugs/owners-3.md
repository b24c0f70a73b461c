# owners-3: live sessions are closed with `proxy_lost`

State: fixed

Found by an independent tester (a model), as owners-3. The fix of takeover-9 caused it.

**Cause.** The recorder asked the lost proxy whether any switch reached it, and took silence for no.

**Fix.** It asks the switches.

**Cost.** None.

**Test.** `TestOnlyResetSessionsEndInAPartialPartition`.
