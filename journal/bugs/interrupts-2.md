# interrupts-2: a replay sends Ctrl-C too early, or misses a loop

State: fixed

- **Found by:** an independent tester (a model), as interrupts-2 and interrupts-3.
- **How it showed:** during a drain, Ctrl-C interrupted `echo go; sleep 1.5; cd; sleep 5` after 2.5 s. The next login lacked a later write to a relative path, in 6 of 6 visits. As interrupts-3, a replayed Ctrl-C did not end a loop of `sleep 0.05` in 5 of 352 visits, so an interrupted write took effect.
- **Cause:** a replay waits for a command's text and writes, but not for changes of the shell's state, and shortens the idle time after them to 1 s, or 50 ms in a handoff. For the loop, the key presumably arrives as `sleep` exits.
- **Frequency:** another tester saw the loop's interrupted write take effect in 16 of 140 visits, on a loaded machine. A 25 s loop that prints, or a background loop, prevented the handoff in every session.
- **Failed attempt:** a replayed signal key waited for the start of the command's latest sleep. The script then had 0 wrong visits of 6. But an interrupted silent loop was replayed in full: 40 of 40 handoffs failed after loops of 6.5 to 25.5 s, and 10 of 10 logins timed out after one of 70.5 s, against none before. It was not kept. A bound on the added wait was not tried.
- **Rejected:** reporting a change of the shell's state as a write. A visit that has written nothing could then be closed or refused.

## Fix after 8d213c5

Writes are [stored as deltas](../visit-store.md), and a slot with other files or another directory is not promoted. A replay now waits for each sleep of the first 2 s, and for all after a divergence.

Tests: `TestInterruptedCommandsKeepExactlyTheirWrites`.

## Variables

No state check shows a shell's variables, so `sleep 5; x=1; sleep 600` lost its assignment. A replay now waits for every sleep of a command that may change its shell (`TestInterruptWaitsForALateAssignment`). That handoff takes as long as those sleeps did.

A loop is still cut short after 2 s, because of the failed attempt above. Its variables can then have earlier values.
