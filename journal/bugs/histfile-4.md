# histfile-4: on a dumb terminal, Up from a long line to a short one prevented every handoff

State: fixed

- **Found by:** an independent tester (a model), as histfile-4.
- **How it showed:** with `TERM=dumb`, the rest of the longer line is overwritten with spaces. The emulator then returned the cursor with backspaces, and bash with a carriage return and the prompt, so the followers diverged.
- **Cause:** `updateRow` wrote the backspaces itself. It bypassed `moveCursor`, which chooses between the two motions as readline does.
- **Fix:** the spaces advance the cursor, and `moveCursor` returns it. This covers every edit that shortens a row, such as Ctrl-U.
- **Cost:** none. The echo is exact, so no escalation was added.
- **Test:** the "shorter entry dumb" cases of `TestRecallMatchesReadline` fail without the fix. The first case passes with it. A one-time comparison with the sandbox of about 4,000 lines, typed or made of random recall and editing keys, found no difference on either terminal type in either locale.
