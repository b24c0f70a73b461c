# handoff-4: unread stdin closes the connection

State: fixed

- **Found by** an independent tester (a model), as handoff-4.
- **Symptom:** `ssh HOST 'sleep 10; wc -c'` with 5 MB of stdin ended after four failovers.
- **Cause:** `DeferCloses` hid the shell session's `Probe` from the watchdog, which then took a `Write` that waited for a full stdin for a hang.
- **Fix:** `Open` returns a connection that has `Probe`. Separately, a `sleep` that delays replies by over 200 ms in total escalates at its start, because every replay would take that time again.
- **Cost:** one slot for each session that sleeps.
- **Test:** `TestSessionAnswersProbesWhileACommandWaits`, `TestSleepThatDelaysAReplyEscalatesAtItsStart`, `TestShortSleepsOfASessionAddUp`.
