# history-1: a copy reorders writes

State: fixed

Found by an independent tester (a model), as history-1. A script's older write overwrote an exec request's newer one.

**Cause.** The copy was a second replay, which ignored the boundaries of a script's lines.

**Fix.** The copy is now a follower of the state machine (`session.Copy`), so it waits for each line's boundary. A slot that reports none
gets an EOF, and must end the script. Failing on every difference after the first write was rejected, since that loses the writes of each
diverged session. The status of a write must match.

**Cost.** None measured.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
