# protocols-2: the emulator confirms changes that a slot refuses (also protocols-3)

State: fixed

- **Found by** an independent tester (a model), as protocols-2.
- **Symptom:** a rename between mounts and 70 MiB in `/dev/shm` succeeded, a truncation by handle hit another file, and a listing had another order.
- **Cause:** the emulator knew no mounts, reopened a handle's file by path, and guessed the position of a replaced entry.
- **Fix:** it truncates through the handle. A rename between a slot's mounts, a write near a mount's limit, and the order after a replacing rename escalate.
- **Cost:** those take a slot. The limits are those of the default slot.
- **Test:** `TestSFTPHandlesMatchSandbox`, `TestLimitsOfASlotsMountsAreLeftToIt`.
