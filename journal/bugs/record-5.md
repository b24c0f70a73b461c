# record-5: a few sessions that cannot move stop all overload shedding

State: fixed

Found by an independent tester (a model), as record-5. With 15 sessions on a CBC suite, 0 of 75 others moved in 25 s.

**Cause.** The quota counted attempts, in a stable order, and such a session's error paused shedding as if the successor had failed.

**Fix.** The order is random. A session that cannot move because of its own state takes no quota and causes no pause.

**Cost.** While a proxy is drained or overloaded, such a session is tried every 100 ms.

**Test.** `TestOverloadedProxyGivesItsSessionsAway`, which now has such sessions.
