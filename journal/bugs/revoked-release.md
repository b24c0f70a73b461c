# revoked-release: the loss of restored batches was not reported

State: fixed

Found by a review of the code (a model).

- **Symptom:** one copy expired, a longer `retention` restored it, and both disks were then lost. No command reported that. The same followed `accept-loss` and the return of a disk.
- **Cause:** the manifests' set of released batches could only grow, and the audit skips it.
- **Fix:** a manifest counts the changes of each batch between released and expected, and the higher count wins. A node revokes the release of a batch that it serves once every peer has answered that it is not expired there. An expiry releases it again.
- **Cost:** the manifest, a status and a release have a new field each, which earlier builds ignore. The revocation takes up to 10 s, and waits for a node that is down.
- **Rejected:** to skip silent peers. Across a one-way partition, the holder and the node with the expired copy would reverse each other for ever.
- **Tests:** `TestLossOfBatchesThatALongerRetentionRestoredIsReported`, `TestSecondLossOfAnAcceptedBatchIsReported`, and against false reports `TestRestoredBatchesThatExpireAgainAreNotLost`.
