# retype-1: Enter inside a retyped line prevented the handoff

State: fixed

- **Found by:** an independent tester (a model), as retype-1.
- **How it showed:** while drained, a line was entered with the cursor inside it. Each later replay diverged. The fix of [unknown-line](unknown-line.md) had extended this to more lines.
- **Cause:** readline's insertion sequence precedes the sentinel that starts the hidden echo.
- **Fix:** that sequence is hidden too, if it is in the same output as the sentinel.
- **Cost:** none.
- **Test:** `TestRetypingInsideALineHasNoEcho`.
