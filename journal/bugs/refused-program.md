# refused-program: the log has a program of a refused command

State: open

- **Found by:** the search for an intermittent failure of `TestConsoleAgreesWithWhatAttackersSaw`, in 4 of 7 runs that paused the host one second after the login.
- **How it showed:** the attacker got a fork error for `wget`, but the transcript has `ran /usr/bin/wget` and a history file. The attacker's later slot was another one.
- **Cause:** the trigger travels with the claim. The refusal closes that leg without a `discard`, and the resumed host runs the command before it reads the close.
- **Not attempted:** a `discard` at the refusal. It names a machine, so it would also hide the reports of the session's next slot there, and it covers no files.
- **Test:** `TestKnownIssueOfTheProgramOfARefusedCommand`. The console's test can still fail on this bug, if its follower replays the login before the pause.
