# release-2: one byte of typed text made a false continuation prompt

State: fixed

- **Found by:** an independent tester (a model), as release-2. It is what remained of [metakeys-2](metakeys-2.md).
- **How it showed:** during a drain, with `TERM=dumb`, a command printed `> example` while `ecx`, Backspace and `ho` were typed ahead. The handoff failed in 12 of 12 visits, and a write was lost in 2 of 11.
- **Cause:** the delimiter compared only the first typed byte.
- **Fix:** it compares the text up to the first edit. One byte still suffices for a line that the line discipline has edited, if it is unfinished or readline edits it too. Its echo starts with neither the typed nor the final text.
- **Cost:** none seen.
- **Test:** a case of `TestOnlyTheEchoOfAQueuedLineFollowsAContinuationPrompt` fails without the fix. The script passes.
