# unknown-retention: a retention raised with an upgrade left one copy

State: fixed

Found by a review of the code (a model).

- **Symptom:** a batch that had expired on one node under an earlier release kept a single copy under a longer `retention`.
- **Cause:** that release's file `expired` names no retention, and the node assumed the first one that it saw. See [retention-copy](retention-copy.md).
- **Fix:** the batches of such a file do not count as held.
- **Cost:** once, without an archive, batches whose second copy had not yet expired at the upgrade are restored, and stay for another `retention`.
- **Test:** `TestExpiryFileWithoutARetentionAllowsRepair`.
