# visits-4: an old command runs again in the visit's live slot

State: fixed

Found by an independent tester (a model), as visits-4, and again as history-11 and clients-20. An idle connection's `rm -f` or failed `DROP
TABLE` deleted what another connection wrote later.

**Cause.** A session was replayed in a shared slot if it had changed nothing on its emulator, whose state is another.

**Fix.** A follower in a shared slot is released at the first input that `IsReadOnly` does not know, and gets no trigger before its commit.
That list now has Modbus and S7 reads (record-11), session settings, loops and the emulator's text tools.

**Cost.** A connection that cannot follow closes at its next command once another has written.

**Test.** `TestReplayInASharedSlotSendsOnlyReadOnlyInputs`, `TestReadOnlyShellLines`, `TestReadOnlyStatementsAndDeviceFunctions`.
