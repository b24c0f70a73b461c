# paused-input: a write that waited in a paused host had the time of the resumption

State: fixed

- **Found by:** CI, on e81f61d and 34b503a. The first file of one session of `TestFileTimesSurviveALateReplay` was 14 to 16 s late.
- **Cause:** the proxy sent an input's original time only if the input was already 500 ms old. The copy of a first write is sent at once, and waited in the paused host's socket. A trace in the sandbox showed such inputs arrive 15 s late without a time, in a failing run. Two other runs had such an input and passed, presumably because the write fell within a clock tick of the next late input.
- **Failed attempt:** [write-during-scan](write-during-scan.md). The true cause had been guessed before it, and rejected because a few runs of a variant passed.
- **Fix:** every input of a full follower has its original time. The sandbox decides whether it is late.
- **Cost:** about 30 bytes for each replayed input.
- **Test:** `TestFullFollowerGetsTheOriginalTimeOfATimelyInput` fails without the fix. The unchanged lab test passed 12 of 12 runs with it; with a fixed order of sessions it had failed 1 of 12 without it.
