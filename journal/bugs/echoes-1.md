# echoes-1: a replay runs a pasted line that the emulator skipped after Ctrl-C

State: fixed

- **Found by:** an independent tester (a model), as echoes-1.
- **How it showed:** during a drain, `sleep 3` and `rm f` were pasted as two lines and interrupted. The terminal still read `f`, but the next login did not.
- **Cause:** by reading, the emulator abandons all lines of a paste, and bash only the current one.

## Fix after 8d213c5

Writes are [stored as deltas](../visit-store.md).

## Fix after 5e986ed4

The emulator runs each line of a paste as a list of its own, and so continues with the next one, as bash does.

Tests: `TestInterruptedCommandsKeepExactlyTheirWrites`, `TestInterruptHasTheEffectsThatItHasInASandbox`.
