# single-agent-1: an erased single agent passes for a new deployment

State: fixed

- **Found by:** a model, from a [failure of `TestModel`](../ci.md#rare-failures).
- **Trigger:** agents are added to a deployment that had one. A proxy misses that, and so does the first agent's new process after it has lost its disk.
- **Effect:** that proxy serves an empty machine, whose record can replace the visit at the other owners.
- **Fixed part:** the agent [refuses the proxy](../visit-moves.md#proxies-that-have-missed-a-change) once a controller or any other proxy has reached it. It asks the controllers at its start,
  and repairers dial it four times a second. A new connection also needs a switch that has missed the change.
- **Fix:** a single agent has [two witnesses](../visit-owners.md). They keep the record and know the change, and the erased agent does not count without them.
- **Cost:** a write waits for a second machine, as with more agents.
- **Test:** `TestWitnessesOfAnErasedSingleAgentRefuseAProxyThatHasMissedItsSuccessors`, beside `TestProxyThatHasMissedNewAgentsGetsNoEmptyMachine`.

This entry first said that no fix was possible without a wait for the controllers. That assumed that the agent had to be the only owner.
