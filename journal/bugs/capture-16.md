# capture-16: archived records counted as lost

State: fixed

Found by an independent tester (a model), as capture-16. Both local copies were damaged, and the bucket held both intact.

- **Cause:** The scrub ignored the uploaded object.
- **Fix:** A damaged segment is compared with its object again, which replaces it if it has more batches.
- **Cost:** Such a segment is evicted before `local_retention`.
- **Test:** `TestArchiveReplacesDamagedLocalCopies`.
