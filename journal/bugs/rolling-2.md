# rolling-2: a drain and `config apply` ended visits that the agent did not know

State: fixed

Found by an independent tester (a model).

- **Symptom:** the change was accepted for a stopped full host, whose disk had a visit's only copy. For a third-party cheap decoy, `drain --wait` returned at once, and its removal ended 12 of 12 visits.
- **Cause:** both asked only the decoy's agent, whose table has neither.
- **Fix:** both also ask the owners of visits, which report such visits by decoy as `visits_with_one_copy`. The agent's fence stays, since only it stops new writes during the change.
- **Cost:** a visit whose slot is already destroyed also counts until it expires, unless the agent is stopped.
- **Test:** `TestThirdPartyDecoyWithAVisitsWritesIsNotRemoved`, and the tester's script for the stopped host.
