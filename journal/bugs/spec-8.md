# spec-8: children of a timed-out `reset_command` keep running

State: fixed

Found by a reader of external specifications (a model), as spec-8.

A script's child could revert the machine during a later visit.

- **Cause:** cancellation killed only the direct child.
- **Fix:** the command has its own process group, which is killed after any failure. After a success it stays, since it may hold the machine.
- **Cost:** none.
- **Test:** `TestCanceledResetCommandLeavesNoChild`.
