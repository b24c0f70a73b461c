# clientside-3: a terminal that ends on an emulator leaves no history file

State: open

The reported case is fixed. The cases under **Open** remain.

- **Found by:** an independent tester (a model), as clientside-3.
- **How it showed:** after `uname -a` and `exit` on a terminal, the visit's next login found no `.bash_history`.
- **Cause:** the history that bash saves at its exit does not count as a write, so no slot kept it. Counting it would give every
  terminal a slot for `return_ttl`, which evicts visits with uploads.
- **Fix:** the emulator reports each line that a prompt has read. At the connection's end, the visit's owners store the lines with its
  login record. The next emulator and the next slot start with the same file, and every line editor starts with its lines.
  That takes no slot.
- **Failed attempt:** at first only the emulator's editor had the lines. After Up and a Tab, the proxy then retyped another line in the slot.
- **Measured:** 20 commands that list, read or change the home directory escalated alike with and without the file, and each session
  was then handed off. In 40 of 40 visits, an immediate third login had the lines of the first two.
- **Cost:** up to 4 KiB in a visit's record, in each binding and in each frame of a backup. The transcript has a typed line up to twice more.
- **Open:**
  - A shell that has changed a `HIST` variable saves nothing. That is right for `unset HISTFILE` and `/dev/null`, but not for
    another path, a size or a filter. Escalating would take a slot for a line that many scripts start with.
  - The lines of a compound command are not joined, invalid UTF-8 becomes `?`, and only the visit's last 4 KiB are kept.
  - A disconnect omits a command that still runs, and the lines from before a move to another proxy. A proxy's crash omits all.
  - Nothing is saved in a split visit, or where an external host can take the session, since a replay would diverge.
- **Tests:** `TestEmulatorSavesTheHistoryThatBashSaves`, `TestSavedHistoryNeedsNoSlotAndSurvivesAHandoff`,
  `TestNextLoginHasTheWriteOfALineFromSavedHistory` and `TestHistoryOutlivesItsLoginRecordWithinTheSizeLimit`.
  `test/knownissues/clientside/03_history_of_a_terminal_is_lost.py` sets `HISTSIZE`, and is expected to fail.
