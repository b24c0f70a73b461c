# clientside-3: a terminal that ends on an emulator leaves no history file

State: open

Found by an independent tester (a model), as clientside-3. After `uname -a` and `exit` on a terminal, the visit's next login found no `.bash_history`.

**Cause.** The history that bash saves at its exit does not count as a write, so no slot keeps it.

No fix has been attempted. Counting it as a write would give every terminal a slot for `return_ttl`, which evicts visits with uploads.
Left to try: the visit's owners keep the lines with its login records, and its next machine starts with the file. The emulator must then
report what bash would save, and escalate for a change of `HISTFILE`, a joined line, or a history that is too long for the record.

`test/knownissues/clientside/03_history_of_a_terminal_is_lost.py` is expected to fail.
