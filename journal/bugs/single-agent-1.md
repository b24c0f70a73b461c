# single-agent-1: an erased single agent passes for a new deployment

State: open

- **Found by:** a model, from a [failure of `TestModel`](../ci.md#rare-failures).
- **Trigger:** agents are added to a deployment that had one. A proxy misses that, and so does the first agent's new process after it has lost its disk.
- **Effect:** that proxy serves an empty machine, whose record can replace the visit at the other owners.
- **Fixed part:** the agent [refuses the proxy](../visit-moves.md#proxies-that-have-missed-a-change) once a controller or any other proxy has reached it. It asks the controllers at its start,
  and repairers dial it four times a second. A new connection also needs a switch that has missed the change.
- **Test:** `TestKnownIssueOfAnErasedSingleAgentThatHasMissedItsSuccessors`, beside `TestProxyThatHasMissedNewAgentsGetsNoEmptyMachine`.

No fix is possible while a single agent may serve without the controllers. The proxy and the agent have exactly the state of a deployment that still has one agent, which has lost its disk while
the controllers are down. Making those logins wait for a controller would end the bug, and the promise that no session waits for one. A short wait would only narrow the race, and was not built.
