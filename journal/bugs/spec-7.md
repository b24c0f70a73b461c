# spec-7: one OOM-killed QEMU stops the agent and all its guests

State: fixed

Found by a reader of external specifications (a model), as spec-7.

- **Cause:** systemd's `OOMPolicy` defaults to `stop`.
- **Fix:** the agent's unit sets `continue`.
- **Cost:** none.
- **Test:** `TestPackageHasWorkingExecutableAndRestrictedUnits` checks the effective policy.
