# histfile-5: a second terminal's Up logs a command that has not run

State: fixed

- **Found by:** an independent tester (a model), as histfile-5. The fix of clientside-3 had caused it.
- **How it showed:** bash ran the last line of the connection's first terminal, and the log had that of an earlier login.
- **Cause:** the SSH adapter gave every terminal the history of earlier logins, also after bash had appended to the file.
- **First fix:** the adapter dropped those lines at the handoff. An Enter that arrived before it still logged the wrong line.
- **Fix:** each emulated terminal reads the current file and reports its lines. A full machine's line is read from its echo, as in [bounds-6](bounds-6.md).
- **Tests:** `TestRecalledLineIsReadFromItsEcho` and `TestLogHasTheLineThatASlotRan`.
