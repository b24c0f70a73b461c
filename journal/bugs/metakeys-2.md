# metakeys-2: printed text was taken for a continuation prompt

State: fixed

- **Found by:** an independent tester (a model), as metakeys-2 and metakeys-3. Both are regressions of the fix of [last-2](last-2.md), with `TERM=dumb` during a drain.
- **How it showed:** after `tee` had printed an edited `> hello`, the copy ended early and lost a write, in 8 of 8 visits. A printed `> example` beside an edited `echo` that was typed ahead prevented the handoff.
- **Cause:** the delimiter compared the output with a line's keys before the edit, and with only the first byte of its final text.
- **Fix:** both comparisons also use the start of the final text, up to 64 bytes.
- **Cost:** none seen. Printed text that equals a queued line after `> ` is still ambiguous.
- **Test:** `TestOnlyTheEchoOfAQueuedLineFollowsAContinuationPrompt` fails without the fix. Both scripts pass.
