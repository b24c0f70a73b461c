# journal-8: a hung server is not detected

State: open

Fixed for a slot's database and for the sessions on external hosts that a replay can restore, and open otherwise. The project had recorded it, and an
independent tester (a model) reproduced it, as journal-8: a session whose server was stopped got no reply and no close.

## A slot's database

- **Cause:** the watchdog probed the slot and not its server.
- **Fix:** a database is hung while one of its processes is stopped, or while none is runnable and it answers no new connection. After 13 s the waiting session fails over or closes. The slot stays, since it has the visit's rows and the server may recover.
- **Cost:** a query that sleeps or waits for a lock adds a connection to the server's counters every 4 s. One stopped backend also ends the visit's other sessions that wait that long.
- **Test:** `TestHungDatabaseEndsItsSessionAndKeepsItsRows`.

## A cheap external host

- **Cause:** the agent sees none of its processes. A timeout or a probing connection would also fail a slow command, a single-threaded server that runs one, and a Modbus request that no device answers.
- **Fix:** the proxy uses a follower as the evidence. After 3 s without any reply to a command, a voter or one replacement on another decoy replays a session that has only read. The primary fails only when that follower is verified, has the whole reply, and 1 s has passed. Otherwise the follower is released after at most a minute, so no session closes.
- **Cost:** one more replay for each command that is silent for 3 s. A hang stalls a session for about 4 s.
- **Test:** `TestSessionLeavesAHungCheapExternalServer`, `TestHungExternalPrimaryIsReplaced`, `TestSlowExternalPrimaryIsKept`.

## A full external host

- **Fix:** the same evidence, for a session whose commands are all deterministic, including the unanswered one. It takes only a free machine, and so resets no visit.
- **Cost:** such a command that is silent for 3 s holds a second machine for its replay and 3 s more, which is then reset.
- **Test:** `TestSessionLeavesAHungFullExternalHost`, `TestHungExternalMachineIsReplaced`, `TestSlowCommandHoldsASecondMachineBriefly`.

## Open

- A full external host that hangs within a reply, under a session that no replay restores, or while no machine is free. Its agent cannot tell, as `TestKnownIssueOfAHungExternalServer` shows.
- A cheap external host that hangs after a session's write ([bounds-2](bounds-2.md)), within a reply, or while no other decoy can reproduce the session.
- A deadlock inside a database that still accepts connections looks like a lock wait.
