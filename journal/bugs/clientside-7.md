# clientside-7: six rare inputs got an inexact reply and prevented the handoff

State: fixed

- **Found by:** an independent tester (a model), as clientside-7.
- **How it showed:** each reply differed from the full machine's without escalating, so every later replay diverged.
- **Causes and fixes:**
  - `wc` of a pipe took its column width from a file named `-`, and `grep a <f >>f` named its input `-`. Both are corrected.
  - `wc` and `tee` had the wrong error for a directory on stdin, as had `tr`, `xargs` and `bash`. Any redirection from a directory now escalates.
  - sftp-server resolves `.` and `..` below a file. A `realpath` through a file now escalates.
  - Ctrl-L forgot that pasted text was highlighted. It now escalates then.
- **Cost:** those inputs take a slot.
- **Test:** `TestRareStdinIsExactOrUnsupported`, `TestParentOfAFileIsExactOrUnsupportedInSFTP`, `TestClearAfterAPasteEscalates`.
