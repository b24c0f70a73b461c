# probe-race: a suspension during the probe of a failed open deleted the slot

State: fixed

- **Found by:** a model, from reading `checkFailedSlot`. It was not seen in a lab.
- **Cause:** after a refused open, the host probed the slot's sandbox without a lock. A suspension could close that sandbox meanwhile. The failed probe then released the slot, with its new archive.
- **Fix:** the probe holds the mutex of moves.
- **Test:** `TestSuspensionDuringAProbeKeepsTheSlot`.
