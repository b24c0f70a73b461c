# clientside-5: the up arrow lost a confirmed write, and prevented every handoff

State: fixed

- **Found by** an independent tester (a model), as clientside-5.
- **Symptom:** after a repeated command, the emulator recalled another line than a slot. No replay matched any more, and the next
  login was served a machine that had run the other line.
- **Cause:** the line editor assumed `HISTCONTROL=ignoreboth`, which the bundled accounts lack. Behind that, a slot was trusted with the
  attacker's keys even where the emulator had flagged its echo as inexact: `rm /tmp/no` and a Tab removed `/tmp/notes` only in the slot.
- **Fix:** the editor keeps every line. A recall escalates after a repeated line, a leading space, 500 lines, or an assignment to
  `HISTSIZE`, `HISTCONTROL` or `HISTIGNORE`, since an operator's machine may differ. If the emulator answers nevertheless, a slot gets
  the bell key for a Tab, and retypes the emulator's line. A retained slot that got such a line too early for that, and diverges, is saved again.
- **Cost:** those recalls escalate.
- **Later fix:** the lines after keys for a running command, in [unknown-line](unknown-line.md).
- **Failed attempt:** retyping only in a copy. The visit's slot is usually a follower that diverges at that line, after running it.
- **Test:** `TestNextLoginHasTheWriteOfAnEditedLine`. One case of `TestLineEditor` expected the wrong history, and is corrected.
