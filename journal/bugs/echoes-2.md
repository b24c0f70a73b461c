# echoes-2: an interrupted condition can close its session

State: fixed

- **Found by:** an independent tester (a model), as echoes-2. It is a regression of the fix of [drivers-5](drivers-5.md), which stays because that bug changed files.
- **How it showed:** during a drain, Ctrl-C in `if sleep 3; then :; else x=1; factor 6; fi` closed 4 of 4 sessions of a probe. Earlier writes survived.
- **Cause:** presumably the branch now runs, as in bash, and a refusal after a change of the shell's state closes the session.

## Fix after 8d213c5

A refusal no longer closes a session to protect its writes, which are [stored as deltas](../visit-store.md).

Tests: `TestWriteIsConfirmedBesideAnUnrepeatableRefusal`, `TestInterruptedCommandsKeepExactlyTheirWrites`.
