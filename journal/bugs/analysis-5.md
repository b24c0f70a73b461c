# analysis-5: a file sent to `cat > FILE` got other bytes

State: fixed

Found by an independent tester (a model), as analysis-5. Line endings were added, `<<-` missed its delimiter, and a terminal's Ctrl-D was saved.

- **Cause:** The file was built from commands, and not from their data.
- **Fix:** Script lines are taken as sent. `<<-`, Ctrl-D and a terminal's carriage return are interpreted.
- **Cost:** The index is rebuilt.
- **Test:** `TestFilesAreExtractedAtAnySplit`.
