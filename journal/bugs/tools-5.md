# tools-5: an agent's drain is only that of its decoys at the time

State: fixed

Found by an independent tester (a model), as tools-5 and tools-6.

An added decoy got sessions, and the agent's undo canceled a single decoy's drain.

- **Cause:** the command expanded the agent from the local file.
- **Fix:** the controllers store the agent's name in `drain_requests`, and derive `drained`, which earlier nodes read, at each change.
- **Cost:** one optional field.
- **Test:** `TestDrainOfAnAgentIsIndependentOfItsDecoys`.
