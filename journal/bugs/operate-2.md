# operate-2: controllers on backups lost later changes for good

State: fixed

Found by an independent tester (a model), as operate-2, in 2 of 2 runs.

- **Symptom:** all controllers started on backups, and an operator made a change before the nodes returned. Every change since the backup was then lost, including a revocation.
- **Cause:** a restored disk keeps its lineage, within which only versions were compared. The new change had the highest.
- **Fix:** the settings list their latest revisions, each with a random ID, its author and the parts that it set. A node whose revision is not listed returns its settings, and the controllers apply their own revisions on top. If a revoked certificate made one of those, they are discarded, as after an erasure.
- **Rejected:** a new lineage at each start. A second restart before the nodes return would hide the loss again.
- **Cost:** up to about 40 KiB in the settings. The list holds 256 changes, or 128 drains. After more than that, a node that has been down all along returns nothing.
- **Remainder:** as in [access-1](access-1.md), the revoked key works until a node with the revocation polls.
- **Tests:** `TestRestoredControllersMergeAnEarlyChangeWithTheCachedSettings`, `TestRestoredControllersDiscardTheChangesOfARevokedOperator`.
