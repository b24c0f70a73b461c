# interrupts-1: a copy sent Ctrl-C before a slow command's `cd`

State: fixed

- **Found by:** an independent tester (a model), as interrupts-1, in 9 of 15 visits. It is a regression of the fix of [release-1](release-1.md).
- **How it showed:** a command printed text, ran 40 programs, slept, changed its directory and was interrupted. The next login lacked a later write to a relative path.
- **Cause:** the key's delay counted from the text, although the slot reached the first sleep later than the emulator had.
- **Fix:** the delay and its limit count from that sleep. With only the delay moved, 1 of 15 visits still failed.
- **Cost:** none seen.
- **Remaining case:** at load averages near 100 and above, two other testers still saw it fail, in 4 of 12 and 7 of 30 visits.
- **Test:** a case of `TestCopyInterruptsABlockedCommandAfterTheOriginalDelay` fails without the fix. The script then had 0 wrong visits of 30.
