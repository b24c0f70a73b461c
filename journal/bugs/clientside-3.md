# clientside-3: a terminal that ends on an emulator leaves no history file

State: fixed

- **Found by:** an independent tester (a model), as clientside-3.
- **How it showed:** after `uname -a` and `exit` on a terminal, the visit's next login found no `.bash_history`.
- **Cause:** the history that bash saves at its exit does not count as a write, so no slot kept it. Counting it would give every
  terminal a slot for `return_ttl`, which evicts visits with uploads.
- **First fix:** the proxy collected the lines, and the visit's record kept 4 KiB of them. That saved nothing after a `HIST` setting, in a split visit or
  beside external hosts, and did not join the lines of a compound command.
- **Fix:** the emulator writes the file as bash does, at an exit or a hang-up, and that is an ordinary [delta](../shell-deltas.md).
- **Tests:** `TestSavedHistoryMatchesBash`, `TestHangUpSavesTheRunningCommand`, `TestEmulatorSavesTheHistoryThatBashSaves`,
  `TestSavedHistoryNeedsNoSlotAndSurvivesAHandoff` and `TestHandoffFollowsARecallFromARemovedHistoryFile`.
