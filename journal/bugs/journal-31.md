# journal-31: an uploaded script misses an earlier temporary directory

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-31.

**Cause.** An operator's machine has other `mktemp` names, PIDs and random values than the emulator, and file contents are not translated.

**Fix.** If the persona has an external full machine, `mktemp`, `$RANDOM`, a kernel UUID, `$$`, `$!` and any printed PID escalate, so the
value comes from that machine. Programs under a slot's real sshd now get the emulator's PIDs.
[journal-32](journal-32.md) has the case in which that escalation fails.

**Cost.** Such commands, `ps` among them, now occupy one of the operator's machines.

**Tests.** `TestIdentifiersComeFromTheOperatorsHost`, `TestIdentifiersEscalateIfAMachineIsExternal`, `TestRealOpenSSHAgreesWithTheGuest`.
