# console-1: the overview understated handoff stalls

State: fixed

Found by an independent tester (a model), as console-1. It showed 262 ms for delays of up to 5 s.

- **Cause:** A session's row kept only its first hold.
- **Fix:** A session's stall is the sum of its holds, and the label says that sessions are counted.
- **Cost:** The index is rebuilt.
- **Test:** `TestStallIncludesEveryHold`.
