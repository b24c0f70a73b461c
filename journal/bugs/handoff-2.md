# handoff-2: Ctrl-C undoes the finished part of a command

State: fixed

Found by an independent tester (a model), as handoff-2. A write between two sleeps was gone after the interrupt.

**Cause.** That of [handoff-1](handoff-1.md).

**Fix.** That of handoff-1. A key also waits briefly after the last text, since bash loses a Ctrl-C that arrives while it starts a program.

**Cost.** As there.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
