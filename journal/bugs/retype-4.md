# retype-4: type-ahead on a dumb terminal hangs the next login

State: open

- **Found by:** an independent tester (a model), as retype-4.
- **How it showed:** while drained, a write followed `sleep 1` with `TERM=dumb`. In 5 of 8 runs, the next login's channel did not open.
- **Cause:** without paste marks, a prompt counts only at the end of the available output, and readline's echo follows it at once. The replay presumably waits for that prompt.
- **Attempts:** none was built, for lack of time. A prompt inside the output would have to be told from a program's equal text.
- **Test:** `TestKnownIssueOfTypeAheadOnADumbTerminal` shows the missing boundary.
