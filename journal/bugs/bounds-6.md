# bounds-6: the log names another command than the up arrow ran

State: fixed

Found by an independent tester (a model), as bounds-6, for an account from `useradd -m`. The fix of clientside-5 had moved the
error to such accounts from the bundled ones.

- **Cause:** the proxy reconstructs a line from the keys, and cannot see the shell's history or its settings.
- **First fix:** an account that the persona lacks is assumed to have Debian's `HISTCONTROL=ignoreboth`, and the others none. That is still the guess that rules match.
  An emulator runs that same line; a full machine's session has already escalated.
- **Fix:** if a line has a control key other than Backspace, the SSH adapter reads it from its echo, with a model of the terminal's rows. It marks the input's
  text as a guess, and records a `command` event when the shell accepts the line. The index takes only the event. That also covers completion.
- **Rejected:** asking bash, which works only on a bundled slot, and which an attacker could see. Using the screen at the Enter key, which is too early if Up is in the same packet.
- **Remains:** the guess is kept for a line that is typed ahead, since the proxy cannot tell whether a prompt or a program reads it. So it is for
  text that is not ASCII, a line that has scrolled, and one with other output in between, such as a list of completions.
- **Tests:** `TestRecalledLineIsReadFromItsEcho` and `TestLogHasTheLineThatASlotRan`.
