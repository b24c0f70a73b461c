# terminals-1: the recall of a pasted block lost a confirmed write

State: fixed

- **Found by:** an independent tester (a model), as terminals-1.
- **How it showed:** while no handoff succeeded, the up arrow repeated both lines of a pasted block. The next login had only the second one repeated.
- **Cause:** bash makes a history entry of each command in the block. The emulator kept one entry, and did not flag its recall as inexact.
- **Fix:** such a recall escalates, and a slot otherwise retypes the emulator's line, as in [clientside-5](clientside-5.md).
- **Cost:** a recall after a pasted block escalates.
- **Test:** the case `pasted block` of `TestNextLoginHasTheWriteOfAnEditedLine`.
