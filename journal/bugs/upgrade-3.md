# upgrade-3: `drain AGENT --wait` ignored the visits of a restarting host

State: fixed

Found by an independent tester (a model), as upgrade-3. It exited with 0, and the agent's removal then lost saved visits.

- **Cause:** an agent counts only the slots of connected hosts.
- **Fix:** the command also waits until each bundled full host has listed its slots (`host_slots_unknown`).
- **Cost:** a dead host must be started or removed first.
- **Tests:** `TestSlotsOfAFullHostAreUnknownUntilItListsThem`, `TestAgentDrainWaitsForTheVisitsOfAStoppedHost`.
