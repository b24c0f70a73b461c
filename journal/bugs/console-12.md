# console-12: a failed escalation takes 10 s and names no cause

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the request waited for a late commit.
- **Fix:** the console returns the abort's cause at once, and removes it if a commit follows. `sessions escalate` prints it, and still waits.
- **Test:** `TestConsoleAgreesWithWhatAttackersSaw`.
