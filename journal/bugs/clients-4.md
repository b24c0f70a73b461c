# clients-4: a completed cancel aborts the next statement (also journal-34)

State: fixed

- **Found by** an independent tester (a model), as clients-4.
- **Symptom:** 30 of 30 statements that followed a cancel failed. Conversely, a cancel 2 ms after its query was sometimes lost.
- **Cause:** cancels were sent in the background, so later inputs overtook them. By reading, an early one went to the emulator, which ignores it, before that had flagged its query as unsupported; or it reached the server before the statement had started.
- **Fix:** a leg sends a cancel at its position and waits for the server, at least 25 ms after its last input. The session keeps a cancel until an emulator has answered, and never lets a later input overtake it on an idle connection.
- **Cost:** a cancel can take 25 ms longer. One that reaches another proxy than its moved session is still lost.
- **Test:** `TestCancelAffectsOnlyEarlierStatements`, `TestCancelWaitsForTheEmulatorsReply`, `TestLaterInputDoesNotOvertakeACancel`.
