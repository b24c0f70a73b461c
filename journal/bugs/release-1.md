# release-1: a copy sent Ctrl-C one second after a command's output

State: fixed

- **Found by:** an independent tester (a model), as release-1, in 7 of 12 visits.
- **How it showed:** during a drain, Ctrl-C interrupted `echo go; sleep 0.8; echo late >> f`. The next login saw `late`, and lacked a later confirmed write.
- **Cause:** a copy held a signal key for a fixed margin after the output, so that the next program had started. By then the command had ended, and the key's extra prompt ended the copy early.
- **Fix:** the key waits until the slot's programs have blocked, and otherwise at most 50 ms longer than on the emulator.
- **Cost:** one barrier for each such key. A host without barriers has a margin of 50 ms instead of 1 s. A write within 50 ms after the key can still take effect.
- **Test:** `TestCopyInterruptsABlockedCommandAfterTheOriginalDelay` fails without the fix, and the script passes with it. `TestCopyKeepsTheDelayOfTypeAheadAfterOutput` had asserted the fixed margin.
