# split-echo: the echo of a translated line reaches the attacker

State: fixed

- **Found by:** CI under load, once, in `TestTerminalBoundaries/dumb/program_that_reads`.
- **How it showed:** a line that a program read was corrected to the slot's value, and the backspaces and that value appeared in the output.
- **Cause:** the echo was removed only if one read had all of it.
- **Fix:** output that ends with the start of an erasing echo is withheld, as the start of a prompt's mark is.
- **Cost:** while such an echo is outstanding, a program's final backspace can wait for 200 ms.
- **Remaining case:** the echo of a correction that only appends is still shown if it is split.
- **Test:** `TestEchoOfACorrectionIsHiddenAtAnySplit`.
