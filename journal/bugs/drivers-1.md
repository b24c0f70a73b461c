# drivers-1: an upload on stdin is named after the command's first redirection

State: fixed

- **Found by:** an independent tester (a model), as drivers-1.
- **How it showed:** `ssh HOST 'mkdir -p d >/dev/null 2>&1; cat > payload'` was exported with the name `/dev/null`. Its content and hash were right.
- **Cause:** the name was the first destination in the command, whichever statement had it.
- **Fix:** the search starts at the first pipeline that copies or decodes its standard input: `cat`, `tee`, `dd`, `head`, `base64` or a decompressor.
- **Remaining case:** if another program reads the input, the name is still the command's first destination. The text alone does not tell which statement reads it.
- **Test:** the extractor's three cases "after other redirections" and "after another redirection".
