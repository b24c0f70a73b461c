# takeover-8: a move closed the sessions of a briefly silent agent

State: fixed

- **Found by:** an independent tester (a model), as takeover-8 and history-7; journal-19 is the same in a takeover.
- **How it showed:** a drain during a pause of 6 s closed every session on that agent.
- **Cause:** `Resume` was called once, and its lookup fails as soon as the link has an outage.
- **Fix:** the lookup of a full primary is repeated for the grace period. A takeover that may have reached the agent is not, since it has used its epoch.
- **Cost:** a drain waits for the agent.
- **Test:** `TestVisitsWithTwoAgentsAndAWitness`.
