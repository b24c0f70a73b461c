# operator-2: a new `sinkhole_directory` destroys every slot

State: fixed

Found by an independent tester (a model), as operator-2.

`config apply` exited with 0, and every host was replaced.

- **Cause:** the key is copied into each host's settings.
- **Fix:** the comparison ignores it. It is read at start, and `config apply` says so.
- **Cost:** none.
- **Test:** `TestOnlyAChangedHostIsReplaced`.
