# clients-4: a completed cancel aborts the next statement (also journal-34)

State: fixed

- **Found by** an independent tester (a model), as clients-4.
- **Symptom:** 30 of 30 statements that followed a cancel failed. Conversely, a cancel 2 ms after its query was sometimes lost.
- **Cause:** cancels were sent in the background, so later inputs overtook them. By reading, an early one went to the emulator, which ignores it, before that had flagged its query as unsupported; or it reached the server before the statement had started.
- **Fix:** a leg sends a cancel at its position and waits for the server, at least 25 ms after its last input. The session keeps a cancel until an emulator has answered, and never lets a later input overtake it on an idle connection.
- **Cost:** a cancel can take 25 ms longer.
- **Test:** `TestCancelAffectsOnlyEarlierStatements`, `TestCancelWaitsForTheEmulatorsReply`, `TestLaterInputDoesNotOvertakeACancel`.

## A cancel missed a session that had changed proxy

**Cause.** A cancel arrives on a new connection, which the flow table steers. Only that proxy's sessions were searched.
MySQL's `KILL` took this path only with `return_ttl: 0s`; otherwise the visit's server decides.

**Fix.** A proxy that lacks the session asks the others, and repeats that while the session is moving. An unanswered call is not
repeated, since a second cancel could hit a later statement.

**Cost.** A cancel with an unknown key makes two calls to each other proxy, and waits 1 s if one is silent.

**Test.** `TestCancelReachesASessionThatHasChangedProxy`.
