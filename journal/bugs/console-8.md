# console-8: `scp -O a.txt HOST:/tmp/b.txt` is shown as `/tmp/b.txt/a.txt`

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the protocol does not say whether the target is a directory.
- **Fix:** as in [fins-1](fins-1.md).
- **Test:** those of fins-1.
