# handoff-10: Ctrl-C on a command that prints prevents the handoff

State: fixed

Found by an independent tester (a model), as handoff-10. Both full machines lacked the lines before the interrupt.

**Cause.** That of [handoff-1](handoff-1.md).

**Fix.** That of handoff-1. A key also waits briefly after the last text, since bash loses a Ctrl-C that arrives while it starts a program.

**Cost.** As there.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
