# drivers-1: an upload on stdin is named after the command's first redirection

State: fixed

- **Found by:** an independent tester (a model), as drivers-1.
- **How it showed:** `ssh HOST 'mkdir -p d >/dev/null 2>&1; cat > payload'` was exported with the name `/dev/null`. Its content and hash were right.
- **Cause:** the name was the first destination in the command, whichever statement had it.
- **Fix:** the search skips leading pipelines that cannot read the input, such as `mkdir`, `echo` and `rm`.
- **Failed attempt:** starting at the first known reader. A tester, as views-1, then got a later statement's name for `/bin/cat > payload; sh payload |& tee run.log`.
- **Remaining case:** the redirection of another program before the reader still names the upload. The text alone does not tell which statement reads it.
- **Test:** five cases of `TestFilesAreExtractedAtAnySplit`.
