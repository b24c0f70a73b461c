# machines-10: a visit that replaced sshd's settings could not log in again

State: fixed

- **Found by:** an independent tester (a model), as machines-10.
- **How it showed:** with `--real`, each later login was accepted and closed.
- **Cause:** the host logs in with a key that the visit can delete or disable.
- **Fix:** after a failed login the host restores its key. If sshd no longer reads that file, it restarts the listener with the setting as an argument, and leaves the visit's files unchanged.
- **Cost:** those arguments show in that visit's `ps`.
- **Test:** `TestVisitLogsInToOpenSSH`.
