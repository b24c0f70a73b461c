# store-3: a damaged suspended slot hid its visit's current archive

State: fixed

- **Found by:** a model that truncated a `.slot` file, and flipped a bit of another.
- **How it showed:** each login was closed until the visit expired. Once the host was destroyed, the same login succeeded.
- **Cause:** a suspended slot passes every probe, so the host returned an ordinary refusal. The proxy used the archive only for a slot that was gone or silent.
- **Fix:** after a failed restore or conversion, the host reads the file to its end. If that is missing, incomplete or fails its checksum, or if its layer was replaced, the slot is gone. The proxy also restores a current archive after any other failed restore of a suspended slot.
- **Rejected:** reporting a slot as gone after `EIO`. That deletes the file, which may be the only copy and may become readable again. A visit with a current archive needs no such report.
- **Cost:** one more read of the file after a failure.
- **Test:** `TestOnlyADamagedSuspendedSlotIsReportedAsGone`, and for the proxy `TestArchiveReplacesASuspendedSlotThatCannotBeRestored`.
