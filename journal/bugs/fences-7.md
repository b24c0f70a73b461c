# fences-7: a short pause closed a busy session and voided its command

State: fixed

Found by an independent tester (a model), as fences-7, with a pause of 4 s.

- **Cause:** The takeover of a proxy that was only paused.
- **Fix:** That takeover was [undone](journal-7.md).
- **Cost:** journal-7 is open again.
- **Test:** The script of journal-7 fails CI if a pause of 10 s moves a session.
