# bounds-6: the log names another command than the up arrow ran

State: open

Found by an independent tester (a model), as bounds-6, for an account from `useradd -m`. The fix of clientside-5 had moved the
error to such accounts from the bundled ones.

- **Cause:** the proxy reconstructs a line from the keys, and cannot see the shell's history or its settings.
- **Fixed:** an account that the persona lacks is assumed to have Debian's `HISTCONTROL=ignoreboth`, and the others none.
  `TestRecalledCommandFollowsTheAccount` shows that.
- **Open:** the assumption is wrong after an assignment to `HISTCONTROL`, for an added account without `/etc/skel`, and for a
  persona's account that has it on an operator's machine. A recall from `.bash_history` is unknown too. Only the input's command
  text is wrong: the shell gets the keys, and the log has them and their echo.
- **Left to try:** reading the line from the echo, which needs a model of the terminal's screen.
  `TestKnownIssueOfARecallWithOtherHistorySettings` expects the error.
