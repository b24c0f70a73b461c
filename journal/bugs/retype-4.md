# retype-4: type-ahead on a dumb terminal made the next login hang

State: fixed

- **Found by:** an independent tester (a model), as retype-4.
- **How it showed:** without a free slot and with `TERM=dumb`, a line was typed during `sleep 1`. The next login opened no channel.
- **Cause:** readline marks no prompt on a dumb terminal, so a prompt counted only at the end of the available output. The echo of a queued line follows its prompt at once. The copy then waited for a boundary that the slot never reported.
- **Fix:** the delimiter records the lines that are typed ahead, and also accepts a known prompt that precedes the echo of one.
- **Cost:** while an edited line is queued on such a terminal, a command's output that contains a prompt can end its exchange early.
- **Test:** `TestUnmarkedPromptPrecedesTheEchoOfTypeAhead` and the "dumb" cases of `TestCopyDoesNotDependOnEcho`. The first case and two variants hung in 24 of 30 visits before the fix, and in 0 of 30 after it.
