# trace-6: owners confirmed writes that they could not store

State: fixed

Found by four independent testers (models), as trace-6, store-4, admin-5 and limits-1, and seen at the peak as peak-5. With full disks under all owners, 120 of 120 writes were confirmed
and `health` passed. After a restart, 60 of 60 visits read an older state.

- **Cause:** The error of the change log's write or sync was discarded, and the view that confirms a change was sent anyway. A partial entry also hid all later ones at the next start.
  A holder listed the bytes of a blob whose sync had failed as a copy.
- **Fix:** A view is sent only after its sync has succeeded; otherwise that membership fails. The owner reports the failure in `health`, and [writes new files](../visit-store-failures.md) once the disk works.
  The log's reader resumes at the next entry. Repairs count only the synced bytes of a blob, and no copy on an owner that has failed.
- **Cost:** 4 MiB in the directory of each node that can own visits, and one new file every 30 s. A start rewrites the database before it serves.
- **Test:** `TestModelOfDiskFaults`, `TestOneFailedDiskAmongThreeStopsNoVisit`, `TestStoreConfirmsNothingFromAFailedWriteUntilItHasNewFiles`, `TestRemovedDirectoryConfirmsNothing`, `TestPartialEntryHidesNoLaterOne`.
