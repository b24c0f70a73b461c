# guards-3: URL indicators included the shell text after them

State: fixed

Found by an independent tester (a model), as guards-3. A regression of [analysis-12](analysis-12.md).

- **Cause:** Escape sequences and escaped operators counted as part of a URL.
- **Fix:** A backslash ends a quoted URL, and an escaped semicolon continues one only before `key=`.
- **Cost:** None.
- **Test:** `TestURLsAreFoundWhole`.
