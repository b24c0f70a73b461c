# faultrun-7: with a real sshd, a stored `$RANDOM` or `$$` changes

State: fixed

Found by an independent tester (a model), as faultrun-7: with `real: true`, the next login read another value from the file.

**Cause.** PIDs, which also seed `$RANDOM`, differed behind sshd, and their translation ends with the session.

**Fix.** Programs behind a slot's sshd get the emulator's PIDs ([journal-31](journal-31.md)). The login's own processes stay below them.

**Cost.** One call to the slot for each command.

**Test.** `TestRealOpenSSHAgreesWithTheGuest`.
