# own-takeover: a reconnection ends a leg that its own client is taking over

State: fixed

Found by a failure of `TestLegMovesBetweenClientsWithoutLossOrRepetition` under load: "the lease has ended".

**Cause.** `Client.Resume` removes its earlier leg and then adds the new one. A reconnection between the two named
neither, so the server ended the session.

**Fix.** A reconnection waits until the takeover request is queued.

**Cost.** A read lock for each takeover, without I/O under it.

**Test.** `TestReconnectionKeepsALegThatItsOwnClientTakesOver`.
