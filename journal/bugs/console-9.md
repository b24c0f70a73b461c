# console-9: "Uploaded files" lists files that programs wrote

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the card ranked `file-hash`, which has both kinds. The part of an upload came from a slot's first scan, which read files that were still open.
- **Fix:** it ranks and links to the new filter `upload-hash`. The first scan leaves a file that was written during the recording to its close.
- **Test:** `TestWrittenFilesAreRanked`, `TestFilesAreRecordedOnlyOnceTheyAreComplete`.
