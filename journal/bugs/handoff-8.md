# handoff-8: the shell emulator invents results (also handoff-14)

State: fixed

- **Found by** an independent tester (a model), as handoff-8.
- **Symptom:** wrong replies for here-strings, a stream that two programs read in turn, and `PWD`, `OLDPWD` and `_` in a nested shell. Every replay then diverged.
- **Cause:** a here-string was split like a path, readers dropped their buffers, and nested shells ignored or repeated inherited variables.
- **Fix:** the values are corrected. Reading on after a reader that took more than it used escalates, as do `env` in a nested shell (removing the second `_` was not enough: its position differs too) and assigning `SECONDS`, `GLOBIGNORE` and similar variables.
- **Cost:** those commands take a slot.
- **Test:** `TestHereStringsAndNestedShellsMatchSandbox`, `TestResultThatDependsOnUnmodeledStateIsRefused`.
