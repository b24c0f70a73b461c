# pasted-here-document: a slot ran the start of an interrupted block

State: fixed

- **Found by:** an independent tester (a model), as a lead of the area shells.
- **How it showed:** while drained, a pasted block ended in an open here-document, and Ctrl-C followed. The next login had the write of the block's first command, which the emulator had not run.
- **Cause:** bash runs each complete command of a block at once. The emulator waits for the end of the last one, and discarded all of them.
- **Fix:** the emulator runs the complete commands before it discards the rest.
- **Cost:** none. Their output follows the Ctrl-C, where bash's precedes it; such a paste escalates if it can.
- **Test:** the case `open here-document` of `TestNextLoginHasTheWritesOfLinesWithControlKeys`.
