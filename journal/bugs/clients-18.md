# clients-18: a refused Modbus write takes effect

State: fixed

Found by an independent tester (a model), as clients-18. A pipelined write that got exception 6 was in the visit's slot.

**Cause.** The copy attributed a refusal to the latest input, not to the oldest open one.

**Fix.** Each exchange records the offset of its input, which gets a substitute (visits-1).

**Cost.** None.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
