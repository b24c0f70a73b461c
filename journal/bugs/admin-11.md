# admin-11: an owner without a store voted from memory

State: fixed

Found by an independent tester (a model). A proxy and an agent of one machine had the same `directory`, so the agent could not lock `visits.db`. `health` passed, and each visit started over at the agents' restart.

- **Cause:** `OpenStore` continued without a store after any error, and the deployment's check compared no directories.
- **Fix:** An owner that has not read its files answers nobody, fails `health`, and tries again every 3 s at most. A deployment in which two such nodes of a machine share a directory is invalid.
- **Cost:** Such a deployment must be corrected before the upgrade.
- **Test:** `TestOwnerAnswersOnlyOnceItHasReadItsStore`, `TestOwnersOfVisitsOnOneMachineNeedTheirOwnDirectories`.
