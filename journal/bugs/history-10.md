# history-10: a copy cuts a slow script short

State: fixed

Found by an independent tester (a model), as history-10. A write after `sleep 12` on stdin was missing from the visit's slot.

**Cause.** All lines of a script shared 5 s, and that timeout counted as a success.

**Fix.** The copy is now a follower of the state machine (`session.Copy`), so it waits for each line's boundary. A slot that reports none
gets an EOF, and must end the script.

**Cost.** None.

**Test.** `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
