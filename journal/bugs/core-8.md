# core-8: `visit_owner_recovering` stays 1 on every agent of a cell

State: fixed

Found by an independent tester (a model), as core-8 (minor; plain use, cells).

- **Promise:** docs/operations.md (upgrade) and docs/visits.md: wait until that gauge is 0. It is 0 on other nodes that own no visit. An alert or an upgrade script that reads it on all agents waits in vain.
- **Steps:** `lab up --cells 2`; read the agents' metrics. It was still 1 after 90 s.
- **Cause:** `node/agent/metrics.go` passes `isOwner` as always true, but with three shared agents no proxy runs a recovery round with a cell's agent.
- **Repetitions:** 2 of 2 runs at 5e986ed4, and a run without the trigger passed.
- **Fix:** the agent asks the current inventory whether it is an owner.
- **Test:** `TestCells` waits for the gauge of every agent. The tester's script passes.
