# histfile-1: Up across two equal saved lines prevented every handoff

State: fixed

- **Found by:** an independent tester (a model), as histfile-1.
- **How it showed:** one login typed `ls` twice, and the next typed Up, Up and Enter. The emulator rang the bell and bash did not. The followers diverged, so each unsupported command failed with a fork error although slots were free.
- **Cause:** `applyKey` rang the bell if the line and the cursor were unchanged. readline rings only if there is no entry to move to. Within one terminal a repeated line makes Up escalate, which hid this case until the emulator loaded saved histories.
- **Fix:** the bell also requires an unchanged `HistoryDepth`.
- **Cost:** none.
- **Test:** the "equal entries" and "equal draft" cases of `TestRecallMatchesReadline`, which compares the echo with the sandbox's. They fail without the fix. The first case passes with it.
