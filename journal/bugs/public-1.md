# public-1: a write to /sys shows a read-only mount

State: fixed

- **Found by:** a model, with inputs that follow public reports about other honeypots.
- **Cause:** `/sys` was a read-only tmpfs with read-only binds of sysfs. Root overrides the modes of any writable directory that it appears to own.
- **Fix:** the FUSE server of `/proc` also serves the root of `/sys`, with the errors of sysfs. The real directories are bound writable; the host's root owns their files. The served files of `/proc` now refuse a write with `EACCES` too.
- **Failed:** an overlay that is mounted without `CAP_DAC_OVERRIDE`, since it writes with its mounter's ids. Its own work directory has mode 0, so the mount fails.
- **Left:** `/proc/sys`, `/sys/block`, `/sys/dev`, `/sys/devices/system` and the imitated processes are read-only, and `test -w /sys` is false, as personas have learned it.
- **Test:** `TestRootOnlyWritesToSysAreDenied`, `TestEmulatorAndSlotAgreeOnTheKernelAndTheTraffic`.
