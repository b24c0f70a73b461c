# quorum-3: with two agents, the loss of one and of the witness stops every visit

State: open

- **Found by:** an independent tester (a model), as quorum-3.
- **How it showed:** with two switches, logins waited and closed while switch-1 and one agent were both down.
- **Cause:** those are two of each visit's three owners.
- **Why it remains:** the other agent and switch cannot tell that from a partition in which the first pair serves the same visit. A second witness gives two against two. Serving anyway would bring back visits-partition. Five owners would tolerate two failures, which two agents and two switches cannot supply.
- **Left to try:** if every switch shares a machine with an agent, one machine's loss has this effect. A controller on a third machine could then be the witness.
