# tools-8: `config apply` ignored a capture node's limits

State: fixed

Found by an independent tester (a model), as tools-8. Removing `repair_mib_per_second` changed nothing.

- **Cause:** They were read from the local file at the start.
- **Fix:** All three follow the cluster's settings, also during a pass.
- **Cost:** None.
- **Test:** `TestRemovalOfTheRepairLimitNeedsNoRestart`.
