# console-11: an abort group's example opens an earlier abort

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the group describes a session's last abort, and the link selected its first.
- **Fix:** the link selects the last, which is a landmark even past their limit.
- **Test:** `TestConsolePages`.
