# guards-2: stdin through a terminal was altered and truncated

State: fixed

Found by an independent tester (a model), as guards-2. A regression of [analysis-5](analysis-5.md), with raw modes or two files.

- **Cause:** The terminal's modes were ignored, as was all input after the first Ctrl-D.
- **Fix:** ICANON and ICRNL follow the request, and later input becomes further files.
- **Cost:** None.
- **Test:** `TestFilesAreExtractedAtAnySplit`.
