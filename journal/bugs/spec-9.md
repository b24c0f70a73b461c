# spec-9: one object in an offline storage class hid all later ones

State: fixed

Found by a reviewer of specifications (a model), as spec-9. Confirmed with a mock bucket: a scan skipped the later evicted segments, and an empty node never caught up.

- **Cause:** `InvalidObjectState` counted as an outage.
- **Fix:** It concerns only that object. Reads that need it remain incomplete, and adoption skips it, so the audit reports its batches until it is restored and the node restarts.
- **Cost:** None.
- **Test:** `TestObjectInAnOfflineStorageClassHidesNoOther`.
