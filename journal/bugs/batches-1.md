# batches-1: a script stalled while its target replayed an earlier `sleep`

State: fixed

Found by an independent tester (a model), as batches-1. The emulator ran `sleep 15` while the full machines were drained. Once they were back, 40 `echo` lines took 14 s.

**Cause.** The wait of 500 ms a line from [handoff-9](handoff-9.md) applied whatever the target was replaying.

**Fix.** It applies only once the target has been sent the script's first line, and not while over 500 ms of a replayed `sleep` remain. The wait of 50 ms a line is unchanged.

**Cost.** Until then a script can outrun a slow target, as before that wait existed. An unsupported input fails if the target cannot catch up within its hold.
The tester's script now takes 1.5 s, and the unsupported command right after it exits with 254, as at 3600eb2, because the target is still in the `sleep`. The stall had let it succeed.

**Test.** `TestScriptDoesNotWaitForReplayOfEarlierInputs`, `TestScriptDoesNotWaitForReplayOfItsSleep`.
