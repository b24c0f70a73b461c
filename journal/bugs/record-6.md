# record-6: a drain evicts the successor's sessions at `connection_limit`

State: fixed

Found by an independent tester (a model), as record-6: 4 of 200 idle sessions were closed.

**Cause.** An adopted session was admitted like a new one, even before its move was decided.

**Fix.** A drained session evicts nobody, and stays until there is room. A session that is taken over still may, since it has no other proxy.

**Cost.** Such a drain waits.

**Test.** `TestDrainedSessionEvictsNobody`. A lab test passed too, but needed three idle minutes and was dropped.
