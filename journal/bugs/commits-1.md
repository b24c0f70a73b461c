# commits-1: stopping a proxy closed sessions that a kill would have kept

State: fixed

A tester (a model) stopped the proxy of three idle SSH sessions that had downloaded 10 MiB each. All were closed.

**Cause.** A stop made one attempt at a transfer, and closed the session after any error. A transfer asks for the whole transcript, and above 8 MiB that withdraws the standby's checkpoint until a copy is complete.

**Fix.** A stop repeats the attempt for 5 s, while any proxy accepts sessions, and omits a full session's transcript of over 8 MiB. If a session still has not moved and its standby could adopt it,
the process exits as in a crash, and the takeover follows. Dropping only that session was rejected: a proxy that has closed a socket and still runs answers the next segment with a reset.

**Cost.** Such a session cannot fail over afterwards, as after a takeover. A stop takes up to 6 s if a transfer keeps failing, and then skips the rest of its shutdown.

**A drained standby** (rs-3, by a second tester, a model). The first fix left sessions only to a standby that accepted transfers, although a drained one takes over too.
An acknowledgement now tells a stopping standby from a drained one. The test of the close had used a drained standby, and now uses a stopping one.

**The same mistake in a drain.** It withdrew such a session's checkpoint too, so a kill during the copy reset the session. The standby now keeps the state while a transcript that only a failover needs is copied.

**Tests.** `TestStoppingProxyMovesASessionWithALongTranscript`, `TestStoppingProxyLeavesTheSessionsThatItCannotTransferToATakeover`, `TestSessionSurvivesAKillDuringTheCopyOfItsDrain`, `TestStoppingProxyLeavesItsSessionsToADrainedStandby`.
