# signals-2: the pacing of a raw-mode program's input has no bound

State: fixed

Found by an independent tester (a model), as signals-2. After a program printed `ready> `, 1,400 bytes with 200 times 0x1c took 10 s,
and the connection's other channels waited as long.

**Cause.** Such output counts as a prompt, where [shells-2](shells-2.md) paces each signal key. Only an unanswered Ctrl-C ended the pacing.

**Fix.** At most 4 Ctrl-Z or Ctrl-\ are paced until a prompt answers a line or a Ctrl-C, and none after one whose wait for an echo timed out.

**Cost.** Such input still waits once, for about 200 ms, or 1 s on a terminal without prompt marks.
A fifth such key in one line can discard unread keys, as on any pty.
Two bounded delays of the same report remain: with an unusual `PS1` the key after Ctrl-C waits up to 200 ms, and after `stty -echo` Ctrl-C waits up to 1 s.

**Test.** `TestSignalKeysArePaced`, cases "many signal keys" and "raw mode".
