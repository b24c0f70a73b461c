# faultrun-8: an agent's decoys stay drained after every drain is undone

State: fixed

Found by an independent tester (a model), as faultrun-8. After a drain of an agent, an undo of one of its decoys and an undo of the agent, its other decoys served nothing.

- **Cause:** the first undo replaced the agent's drain by drains of its other decoys, which the second kept as if an operator had asked for each.
- **Fix:** the agent stays drained, and the settings list the decoy in `drain_exemptions`.
- **Cost:** one optional field.
- **Test:** `TestDrainOfAnAgentIsIndependentOfItsDecoys`.
