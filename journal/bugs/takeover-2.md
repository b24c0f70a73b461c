# takeover-2: a switch that returns from a partition ends healthy sessions

State: fixed

Found by an independent tester (a model), as takeover-2. After 35 s of isolation, a switch ended 9 of 16 sessions.

**Cause.** It declared every proxy dead, and after the heal told them to abort all flows of its stale entries.

**Fix.** A proxy ignores that request for a flow that another switch carries. The switch omits flows whose client was not reset,
unless the log already has the loss. Not evicting without contact was rejected: with one proxy, its clients would never be reset.

**Cost.** None.

**Tests.** `TestFlowsSurviveTheRebootAndIsolationOfTheOnlySwitch`, `TestPartialPartitionLeavesOneOwner`.
