# histfile-6: HISTFILESIZE truncated the history file only in the slot (also histfile-2)

State: fixed

- **Found by:** an independent tester (a model), as histfile-6 and histfile-2. The fix of clientside-3 had exposed it.
- **How it showed:** with a saved history, after `export HISTFILESIZE=0`, a confirmed copy of `.bash_history` was empty at the next
  login (6), and `ls -la` prevented every handoff (2).
- **Cause:** bash truncates `HISTFILE` at the assignment. The emulator only stored the variable.
- **Fix:** the assignment is unsupported if the file has more bytes than the new number of lines. That applies to any `HISTFILE`,
  and to `~/.history`, which bash truncates if that variable is unset.
- **Cost:** such an assignment takes a slot, and is refused if none is free. Without a file, after `unset HISTFILE` and with
  `/dev/null`, it stays on the emulator.
- **Tests:** `TestTruncationOfTheHistoryFileIsLeftToASlot` and `TestHistoryFileSizeThatTruncatesNothingMatchesSandbox`.
