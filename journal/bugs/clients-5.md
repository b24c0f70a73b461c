# clients-5: the MySQL emulator ignores session state (also clients-6, clients-9)

State: fixed

- **Found by** an independent tester (a model), as clients-5.
- **Symptom:** `@@sql_mode` lacked `IGNORE_SPACE`, stored text was not converted after `SET NAMES`, and `SHOW VARIABLES` named the learner's host. Each made every replay diverge.
- **Cause:** recorded values were taken for constants.
- **Fix:** variables that a capability changes, and results that need conversion, escalate. The host name is the binding's.
- **Cost:** those queries take a slot.
- **Test:** `TestEmulatorMatchesTheServer`, `TestShowVariablesHasTheHostnameOfTheBinding`.
