# drivers-5: Ctrl-C in a redirected brace group changed the file in a replay

State: fixed

- **Found by:** an independent tester (a model), as drivers-5.
- **How it showed:** during a drain, Ctrl-C interrupted `{ cat; } >> f`. The next login's file had an additional empty line, and a handoff of the same session failed.
- **Cause:** the emulator always abandoned an interrupted command and printed a newline to the terminal. bash does so only within a list or a loop. Elsewhere it prints that newline to its current stdout and continues, so `if cat; then :; else echo a >> f; fi` also writes.
- **Fix:** the emulator makes the same distinction.
- **Failed attempt:** the first version also redirected the newline of `(cat) >> f`. bash applies a subshell's redirections only in the child.
- **Cost:** none seen.
- **Test:** `TestNewlineAfterAnInterruptFollowsRedirectionsOutsideLists` and a case of `TestProgramReadsTerminalInCanonicalMode` fail without the fix. The script passes. Of 44 interrupted commands in a lab, 43 then matched a slot, both in a handoff and at the next login.
- **The other one,** `{ cat; } >> f | cat`, had status 130 on the emulator and 0 in a slot. The emulator kept the pipe open during the redirection of a whole stage. It now closes it, which another case of `TestProgramReadsTerminalInCanonicalMode` shows.
