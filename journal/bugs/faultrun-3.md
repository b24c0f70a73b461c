# faultrun-3: a stored `$RANDOM` of a login shell without a terminal changes

State: fixed

Found by an independent tester (a model), as faultrun-3: after `echo 'echo $RANDOM > f' | ssh HOST`, the next login read another value.

**Cause.** That shell reads no bashrc, so a slot does not seed it. The emulator assumed that it does.

**Fix.** `$RANDOM` escalates there, as in a subshell.

**Test.** `TestRandomOfALoginShellWithoutATerminalEscalates`.
