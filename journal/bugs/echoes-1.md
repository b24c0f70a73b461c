# echoes-1: a replay runs a pasted line that the emulator skipped after Ctrl-C

State: fixed

- **Found by:** an independent tester (a model), as echoes-1.
- **How it showed:** during a drain, `sleep 3` and `rm f` were pasted as two lines and interrupted. The terminal still read `f`, but the next login did not.
- **Cause:** by reading, the emulator abandons all lines of a paste, and bash only the current one.
- **Not attempted:** continuing with the next line, as bash does.

## Fix after 8d213c5

Writes are [stored as deltas](../visit-store.md). The emulator still skips the later lines, so that session is not handed off; the visit's next one is.

Tests: `TestInterruptedCommandsKeepExactlyTheirWrites`.
