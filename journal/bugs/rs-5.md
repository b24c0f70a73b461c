# rs-5: a window change beside typed keys prevents the handoff

State: fixed

Found by an independent tester (a model), in generated SSH sessions, while it checked [fleet-5](fleet-5.md). Text and a window change without a gap made 8 of 8 sessions diverge on that line's echo.

**Cause.** The emulator echoes the text, and then redraws. A replay gave the slot both at once, so readline handled `SIGWINCH` before or amid the text.

**Fix.** At a prompt, a replayed new size waits for the echo of the earlier keys, and the next key for its redraw.

**Cost.** About 20 ms in a replay for each such change.

**Test.** `TestReplayWaitsForEachRedrawThatAnInputCouldChange`.
