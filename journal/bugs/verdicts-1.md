# verdicts-1: a refusal hides a file that an earlier command wrote

State: fixed

- **Found by:** an independent tester (a model), as verdicts-1. It is a regression of the fix of [refused-program](refused-program.md).
- **How it showed:** with `return_ttl: 0s`, the full host paused just after a write, and a `chmod` of that file was refused. Views then omitted the file, in 3 of 5 runs.
- **Cause:** a file belonged to the command of its change time.
- **Fix:** it belongs only to a command that has created it.
- **Cost:** views keep a refused command's changes of earlier files, and all its files on a kernel without birth times.
- **Test:** `TestFilesAreRecordedWithTheirCommands`.
