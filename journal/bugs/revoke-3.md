# revoke-3: a controller backup from before an erasure overwrote newer settings

State: fixed

Found by an independent tester (a model), as revoke-3, in 2 of 2 runs. It is a remainder of [operate-2](operate-2.md).

- **Symptom:** the controllers were erased once, and later all started on backups from before that. Running nodes lost a capture node from their inventory, and a drain was undone.
- **Cause:** the lineages differed, so `RestoreFrom` took everything that the backup's lineage had ever set for a change since a loss.
- **Fix:** a lineage that restores another records its ID and its ancestors' IDs, and inherits the IDs of its revisions. Controllers on an ancestor's backup continue the newer lineage, and apply only the revisions that it lacks. An earlier release recorded no ancestors, so its backups are recognized by a version up to the restored one.
- **Rejected:** comparing versions alone. They can be ahead of the clock, so a change after an erasure could count as restored.
- **Cost:** about 30 bytes in the settings for each erasure. Inherited revisions count towards the 256 of the history.
- **Tests:** `TestBackupFromBeforeAnErasureKeepsTheNewerSettings`, `TestRestoreOrdersTheLineagesOfAnEarlierRelease`.
