# analysis-15: scp's framing was saved as the file

State: fixed

Found by an independent tester (a model), as analysis-15. Two spaces or quotes in the command caused it, as did SFTP through an exec request.

- **Cause:** The command's pattern was too strict.
- **Fix:** Quotes and spacing are ignored, and an executed `sftp-server` is decoded as SFTP.
- **Cost:** The index is rebuilt.
- **Test:** `TestFilesAreExtractedAtAnySplit`.
