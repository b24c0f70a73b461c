# histfile-3: Up, Ctrl-U and Down prevented every handoff

State: fixed

- **Found by:** an independent tester (a model), as histfile-3.
- **How it showed:** Down moved from a cleared entry to the empty draft. The emulator rang the bell and bash did not, so the followers diverged.
- **Cause and fix:** those of [histfile-1](histfile-1.md).
- **Cost:** none.
- **Test:** the "cleared entry" cases of `TestRecallMatchesReadline` fail without the fix. The first case passes with it.
