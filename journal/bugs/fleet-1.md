# fleet-1: some terminal types prevent every handoff

State: fixed

Found by an independent tester (a model). `telnet` without `TERM` reports `UNKNOWN`, and its first prompt diverged. With `ansi` or `vt52`, a wrapped line or a Backspace did. Each later unsupported command got a fork error, although all slots were free.

**Cause.** The emulator took every name of the terminfo database for a terminal that moves and wraps as xterm does, and every name that starts with `xterm` for xterm itself. The image has 2,852 names.

**Fix.** `terminalClasses` lists the 27 that the editor imitates, and a test compares each with a real readline. `unknown` is dumb. Any other name of the database escalates before its first prompt.
Learning each type's capabilities was rejected: readline uses more than a dozen, with padding, and the editor would have to imitate each combination.
The prompt of a user's `.bashrc` is now chosen by that file's own patterns, which also match `rxvt` and `screen-256color`.

**Cost.** A session with another type, such as `ansi`, takes a slot at its login. Without a free one it stays on the emulator as before, and can still miss its later handoffs.

**Tests.** `TestTypedSessionsAreHandedOffWithAnyTerminalType`, `TestImitatedTerminalTypesMatchReadlineOrEscalate`, `TestOtherTerminalTypesEscalateBeforeTheirPrompt`.
The first also passed once with every twelfth name of the image. It uses Telnet and SSH, the latter also with several widths and locales.
Over SSH it passed once with each of the image's 2,852 names (one session each, without edits), and three times with eight seeds for each imitated type. Those seeds had found [screen-height](screen-height.md).
