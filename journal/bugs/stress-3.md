# stress-3: a shell command exhausts memory or runs on after its session (also stress-4, handoff-22)

State: fixed

- **Found by** independent testers (models), as stress-3, stress-4 and handoff-22.
- **Symptom:** 120 stages of `grep` with nested repetitions took 3 GiB. One such `grep` kept cores busy after its session had closed, and a slow one closed its own connection.
- **Cause:** patterns were charged by their text, not their program, and nothing bounded what waiting processes hold.
- **Fix:** a pattern's size is computed from its syntax tree and charged before it is compiled or run, for each match. Patterns, syntax trees, expansions, variables, pipes, lines, SFTP listings and the undo log count toward a memory limit for each session and one for the host. An audit also found quadratic work in `tr`, `echo` and the `PATH` search. As a backstop, 2 s of work refuses a command; emulators may disagree about that, but the alternative is the watchdog's verdict of a hang.
- **Cost:** a case-insensitive search of over about 10 MB escalates. Each charge reads the clock.
- **Test:** `TestDeepOrSlowCommandIsRefused`, `TestWaitingCommandsHoldBoundedMemory`, `TestFinishedCommandsReturnTheirMemory`.
