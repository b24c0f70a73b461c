# visits-12: a lock on `/proc/uptime` is shared by all visits of a host

State: fixed

- **Found by** an independent tester (a model), as visits-12.
- **Symptom:** `flock -n` failed in other visits.
- **Cause:** all sandboxes shared five FUSE inodes.
- **Fix:** each sandbox looks the files up under its own names, and each name gets its own inode.
- **Cost:** five lookups for each sandbox.
- **Test:** `TestLockOnAProcFileStaysInItsSlot`.
