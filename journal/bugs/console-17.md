# console-17: a filter on a hash listed all files of its sessions

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** the first Download was another file.
- **Cause:** the filter selected sessions, and the listing took all their files.
- **Fix:** a listing whose filter names files has only those, also on the command line.
- **Test:** `TestAnalystsSeeTheSameWholeOrPartialAnswers`, in a browser on two cells.
