# analysis-18: `top file-hash` omitted written files (also console-4)

State: fixed

Found by an independent tester (a model), as analysis-18. The ranking and its link disagreed.

- **Cause:** It read the table of uploads.
- **Fix:** The term holds the hash itself, and terms are ranked.
- **Cost:** The index is rebuilt.
- **Test:** `TestWrittenFilesAreRanked`.
