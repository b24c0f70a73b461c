# spec-14: the agent's unit refuses Landlock

State: fixed

- **Found by:** a model that compared the code with systemd 252's call sets.
- **Cause:** `@system-service` lacks Landlock's three calls, and `agent-qemu.conf` did not add them. The agent took `EPERM` for a kernel without Landlock, and started QEMU with a warning.
- **Fix:** the drop-in permits them. Tests run each role under `strace`, which records only the calls outside its unit's filter. No other role made one.
- **Rejected:** a list of calls from the source. One binary holds all roles, so it would be the same for each.
- **Test:** `TestAgentsUnitPermitsTheStartOfQEMU`, `TestRollingUpgradeResetsNoSession`.
