# console-9: "Uploaded files" lists files that programs wrote

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** the card ranked `file-hash`, which has both kinds.
- **Fix:** it ranks and links to the new filter `upload-hash`.
- **Test:** `TestWrittenFilesAreRanked`.
