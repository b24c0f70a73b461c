# visits-16: a copy sends Ctrl-C too early

State: fixed

Found by an independent tester (a model), as visits-16. The visit's slot lacked a write that preceded the interrupt.

**Cause.** That of [handoff-1](handoff-1.md).

**Fix.** That of handoff-1. A key also waits briefly after the last text, since bash loses a Ctrl-C that arrives while it starts a program.

**Cost.** As there.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
