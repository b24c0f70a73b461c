# credits-2: a replay does not block a program that the primary blocked

State: fixed

Found by an independent tester (a model), as credits-2. The fix of [journal-35](journal-35.md) caused it: another channel polled for the file of
`cat LARGE; echo > FILE`, two followers diverged, and the session stayed on its emulator.

**Cause.** How far a program with unread output has run depends on the decoy's buffers.

**Fix.** A command escalates if another channel's output waits for the attacker, unless both only read. If that handoff fails, a replay
blocks the program at the delivered output ([credits-1](credits-1.md)), and after a divergence 2 MiB later.

**Cost.** Such sessions take a slot.

**Test.** `TestBackpressureOnAChannelBlocksNoOther`.
