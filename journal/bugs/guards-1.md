# guards-1: an upload on stdin vanished if its command mentioned sftp-server or scp

State: fixed

Found by an independent tester (a model), as guards-1. A regression of [analysis-15](analysis-15.md).

- **Cause:** The decoder was chosen by the command alone.
- **Fix:** The first six bytes must confirm the protocol.
- **Cost:** None.
- **Test:** `TestFilesAreExtractedAtAnySplit`.
