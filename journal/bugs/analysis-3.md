# analysis-3: a crash and a rotation duplicated Cowrie events

State: open

Found by an independent tester (a model), as analysis-3. Hundreds of events stayed in both files.

- **Cause:** Unsaved lines were truncated only under the file's own name.
- **Fix:** The checkpoint's file is found by inode and birth time, in its directory or a subdirectory. A rotation is noticed before a page is written.
- **Still open:** a file that was moved elsewhere or compressed before the restart keeps its unsaved lines.
- **Test:** `TestRotationAfterACrashKeepsNoUnsavedEvent`.
- **Expected failure:** `TestKnownIssueOfARotationToAnotherDirectoryAfterACrash`. Without the file, nothing tells whether the last write happened, and repeating it is safer than omitting it.
