# admin-10: `drain CELL --wait` returned while the cell's agents served sessions and owned visits

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** the command returned at once. Stopping the cell then closed 4 of the other cell's 5 sessions, and 11 returning visits got no login.
- **Cause:** a cell's drain moved only its shards, and the wait covered only its proxies.
- **Fix:** the drain covers the decoys of the cell's agents. The command waits for those agents' slots, and then, if the cell has owners, until no other proxy needs former owners (`visit_former_owners`).
- **Cost:** with such agents the wait takes at least `return_ttl`.
- **Tests:** `TestCellDrainWaitsForItsAgentsSlotsAndOwners`, `TestDrainOfACellCoversTheDecoysOfItsAgents`.
