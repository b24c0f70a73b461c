# bounds-7: a copytruncate after a crash repeated a Cowrie file's first page

State: fixed

Found by an independent tester (a model), as bounds-7, in 5 of 5 runs. The second fix of [analysis-3](analysis-3.md) missed it.

- **Cause:** a truncated file still includes offset 0, so it counted as the page's file, and no copy was read.
- **Fix:** a restart also looks for a copy if the file has nothing of its first page.
- **Remainder:** if that copy is moved elsewhere too, the page is repeated. The empty file then equals one after a power loss, as in analysis-3.
- **Cost:** none. As before, the copy can end with part of a line that the new file has whole; the script reported that in 1 of 2 runs.
- **Test:** `TestFirstPageIsNotRepeatedAfterACopyAndATruncation`.
