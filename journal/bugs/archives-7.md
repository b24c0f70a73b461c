# archives-7: a command at the instant of a snapshot ended its visit

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** without a fault, the slot hung, and the visit was then refused until it expired.
- **Cause:** the guest waits in `vfork` for its child's `execve`. The freeze stopped that child, and then asked the guest for the snapshot.
- **Fix:** the freeze stops no thread that still has the guest's executable, and waits for it instead. After 2 s only the snapshot fails.
- **Test:** `TestSnapshotDuringTheStartOfAProgramKeepsTheSlot`.
