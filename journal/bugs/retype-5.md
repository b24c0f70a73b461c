# retype-5: a typed-ahead paste with a refused command made the next login hang

State: fixed

- **Found by:** an independent tester (a model), as retype-5.
- **How it showed:** without a free slot, a block with `history -c` was pasted during `sleep 1`. The next login opened no channel in 5 of 10 visits.
- **Cause** (from the code): the Ctrl-U before the substitute erased only the last line in the line discipline, with the end of the paste. Readline read the start of the paste and waited for its end.
- **Fix:** `clearQueuedKeys` ends a queued paste before the line is replaced. Commit 2c81f94b added it for other pasted lines.
- **Cost:** none.
- **Test:** `TestCopyDoesNotDependOnEcho`, case "refused paste after output", which fails on the parent of that commit. The first case passes in 20 of 20 visits.
