# manual-1: a disk that returned after `accept-loss` left an upload out of exports

State: fixed

Found by an independent tester (a model), as manual-1. It is a remainder of [revoke-5](revoke-5.md).

- **Symptom:** the start of an SSH session was on two missing disks. The operator accepted the loss, an export ran, and a disk returned. Later exports had status 0 and lacked the session's upload, although a new index had it.
- **Cause:** the hasher took `accept-loss` for the end of the loss, and finished the session without its connect event. The returned records had no upload data, so they started no further read.
- **Fix:** a session that is finished with a gap stays in `idle_uploads`, so any later record opens it again. The hasher then reads it from its start.
  It also does so for an open upload whose first record predates the previous pass, which may have consumed the session's later records.
- **Cost:** one row for each such session until it expires, and one more read of it. An index that has already omitted an upload needs `sessions index --rebuild`.
- **Test:** `TestUploadIsHashedIfADiskReturnsAfterAcceptLoss`, with a running and a restarted hasher, and with the upload's data on the missing disks.
