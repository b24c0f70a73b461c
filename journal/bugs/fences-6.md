# fences-6: pauses of a proxy and an agent closed idle sessions

State: fixed

Found by an independent tester (a model), as fences-6, with a pause of 4 s.

- **Cause:** The takeover of a proxy that was only paused. On its return it closed leases that the successor did not have yet.
- **Fix:** That takeover was [undone](journal-7.md), and a former owner [suspends](faultrun-6.md) such leases.
- **Cost:** journal-7 is open again.
- **Test:** The script of journal-7 fails CI if a pause of 10 s moves a session.
