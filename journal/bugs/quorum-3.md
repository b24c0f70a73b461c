# quorum-3: with two agents, the loss of one and of the witness stops every visit

State: fixed

Found by an independent tester (a model), as quorum-3. With two switches, logins waited and closed while switch-1 and one agent were both down.

**Cause.** Those were two of each visit's three owners.

**Fix.** Proxies and one controller can be witnesses too, so two agents have five owners. A controller also serves if every switch shares
a machine with an agent. Several controllers would break the promise that sessions continue without them.

**Cost.** With two agents, a connection joins three owners instead of two, and a change goes to five. Three failed witnesses stop visits
although both agents run.

**Tests.** `TestVisitsOfTwoAgentsSurviveTheLossOfAnyTwoOwners`, `TestWitnessesAvoidTheMachinesOfOtherOwners`.
