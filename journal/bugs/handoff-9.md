# handoff-9: a long script outruns its follower

State: fixed

Found by an independent tester (a model), as handoff-9. After 2,000 lines, the next unsupported one got a fork error.

**Cause.** Only the last line of a batch of 64 was charged. After a fix for that, a target that took over 50 ms a line still fell behind,
and the unsupported line gave it only 5 s for the whole backlog. No timer of two minutes is involved: 2,000 lines at 50 ms, 5 s and the lab's start add up to that.

**Fix.** Each line is charged, and a batch waits up to 50 ms a line for a target that is behind and not suspect. That is 500 ms if the target
keeps that rate ([plainuse-1](plainuse-1.md)) within the script ([batches-1](batches-1.md)). A script's first batch, and each one after a batch that took over 50 ms a line, has 8 lines, so that it fits into the hold.

**Failed attempt.** Extending the hold while the target ran earlier batches also worked, but broke the promised bound of 5 s, as the simulator showed.

**Cost.** Such a script runs at the speed of the full machine, and the emulator's time no longer overlaps that. A target that hangs on a responsive host
can pause it, and later input of its connection, for up to 32 s beyond the primary's time for the replayed input. The input still fails after 5 s if the target is suspect or replaced near the end, or takes over 500 ms a line.

**Evidence.** With the lab and two busy loops on one core, 3600eb2 began the hold 35 s into a script of 800 lines, and aborted it 5.0 s later.
After 400 lines, the target needed a hold of 14 s without the fix, and 0.6 s with it. Both runs took 31 s.

**Test.** `TestLongScriptWaitsForItsTarget`, `TestLongScriptDoesNotOutrunASlowTarget`, `TestLongScriptStopsWaitingForAStalledTarget`.
