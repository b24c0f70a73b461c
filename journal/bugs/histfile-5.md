# histfile-5: a second terminal's Up logs a command that has not run

State: open

The reported case is fixed. The case under **Open** remains.

- **Found by:** an independent tester (a model), as histfile-5. The fix of clientside-3 had caused it.
- **How it showed:** bash ran the last line of the connection's first terminal, and the log had that of an earlier login.
- **Cause:** the SSH adapter gave every terminal the history of earlier logins, also after bash had appended to the file.
- **Fix:** a terminal whose first key goes to a full machine does not get those lines. One that follows another terminal's end keeps
  them while an emulator, which recalls them, serves it, and loses them at the handoff.
- **Cost:** on these terminals, a line from the file has no command text even if the file is unchanged, as in bounds-6.
- **Open:** an Enter that arrives before the handoff that its Up starts, as in one packet, still logs the earlier login's line.
  The input is logged before it is known which tier runs it. Omitting the text there would hide the command from the rules
  whenever no slot is free. The log has the keys and their echo.
- **Tests:** `TestSavedLineIsNoCommandIfBashHasReadANewerFile`. `TestKnownIssueOfARecallThatIsSubmittedBeforeItsHandoff` expects the error.
