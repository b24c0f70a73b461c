# analysis-3: a crash and a rotation duplicated Cowrie events

State: open

Found by an independent tester (a model), as analysis-3. Hundreds of events stayed in both files.

- **Cause:** a restart removed the lines after the checkpoint, which needs the file. The first fix searched for it by inode, and so missed one that was compressed or moved elsewhere.
- **Fix:** each page is stored in `.FILE.pending` first, and a restart completes it. `sendfile` copies the page and keeps its offset in a mapping of that file, so the offset is right even after SIGKILL. No whole line is taken back, so a concurrent reader no longer sees one twice.
- **Rejected:** a hard link would keep the content reachable, but gzip and logrotate refuse a file that has one.
- **Still open:** power fails during a page, and the file is compressed or moved elsewhere before the restart. That page can be repeated. No fix is possible: two files reach the disk in either order, and only the missing one shows which did. Repeating is safer than omitting.
- **Cost:** each page is written twice, with two more syncs. A file that is moved away after a crash can end with part of a line, which the next file has whole.
- **Tests:** `TestInterruptedPageIsCompletedWithoutARepeatedLine`, `TestRotationAfterACrashKeepsNoUnsavedEvent`.
- **Expected failure:** `TestKnownIssueOfARotationToAnotherDirectoryAfterAPowerLoss`.
