# triage-15: a file that was written before the handoff was exported twice

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** 1 to 7 of 60 writes had the emulator's report and the slot's.
- **Causes:** a follower can get an input before the emulator has answered it, and its report then has an input, which was never hidden. The tester's guess ended there, and its fix left 1 of 60.
  A slot starts an exec request's program in the background, so the program of one request belonged to the next if that followed at once. So did one that had started just before the recording.
- **Fix:** the commit counts the leg's replayed inputs, and their reports are hidden if they equal an emulator's. A channel's program is matched with its request by its arguments. A writer that has exited unseen in a recording's first second has no input.
- **Kept:** the programs of such an input are shown, since they did run on the promoted machine, and a replayed command can go on after the handoff.
- **Tests:** `TestFileOfAReplayedInputIsNotShownAgain`, `TestConcurrentCommandsKeepTheirInputs`, `TestEvidenceEqualsTheRecordOfALoad`.
