# boot-id: every slot showed its real host's `boot_id`

State: fixed

- **Found by:** the test of a rebooted slot for journal-1, whose `boot_id` did not change.
- **How it showed:** `/proc/sys/kernel/random/boot_id` was equal on all addresses of a full host, and differed from the emulator's.
- **Cause:** 7ca41b6c moved the synthetic file and dropped its mount. The only test compared two slots.
- **Fix:** process 1 mounts the file again.
- **Cost:** one more mount in each sandbox.
- **Test:** `TestSlotHasTheBootIDOfItsAddress`.
