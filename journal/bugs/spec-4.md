# spec-4: the QEMU drop-in is overridden by the hardening drop-in

State: fixed

Found by a reader of external specifications (a model), as spec-4.

Under its shipped name, `agent-qemu.conf` left `PrivateDevices=yes`, so no guest started.

- **Cause:** drop-ins apply in the order of their names, and `agent-qemu` precedes `hardening`.
- **Fix:** the shipped file is `00-hardening.conf`, which also precedes an operator's own drop-ins.
- **Cost:** after `make install`, the earlier files must be deleted.
- **Test:** `TestPackageHasWorkingExecutableAndRestrictedUnits`.
