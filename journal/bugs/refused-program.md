# refused-program: the log has a program of a refused command

State: fixed

- **Found by:** the search for an intermittent failure of `TestConsoleAgreesWithWhatAttackersSaw`, in 4 of 7 runs that paused the host one second after the login.
- **How it showed:** the attacker got a fork error for `wget`, but the transcript had `ran /usr/bin/wget` and a history file. The attacker's later slot was another one.
- **Cause:** the trigger travels with the claim. The refusal closed that leg without a `discard`, and the resumed host ran the command before it read the close.
- **Fix:** a host adds `command_id`, the leg and the number of its latest command, to each program and to each file that changed after that command. The refusal logs a `discard` with `refused_command`, and views omit exactly those reports. A `discard` of the machine was rejected, since it would hide earlier commands and the next slot there. Ambiguous reports stay (refused-program-2).
- **Cost:** about 35 bytes for each report. Older readers ignore both fields.
- **Tests:** `TestFollowersRunOfARefusedCommandIsDiscarded`, `TestFilesAreRecordedWithTheirCommands`, `TestDiscardOfARefusedCommandKeepsOtherCommands`. The first case then passed 7 of 7 runs.
