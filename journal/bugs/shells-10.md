# shells-10: a window change after a paste prevented every handoff

State: fixed

- **Found by:** an independent tester (a model), as shells-10.
- **How it showed:** after a paste and a window change, each replay diverged.
- **Cause:** the emulator redrew the line without the paste's highlight.
- **Fix:** it redraws the highlight, as readline does. A window change inside a paste escalates.
- **Cost:** none.
- **Test:** `TestResizeKeepsTheHighlightOfAPaste`.
