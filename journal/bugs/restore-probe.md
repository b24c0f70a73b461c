# restore-probe: a failed open destroys a slot that another login is restoring

State: fixed

- **Found by:** an independent tester (a model), by reading. It did not show on a lab, in 12 visits.
- **How it showed:** only in the test below.
- **Cause:** after a failed open, the host probes the slot and destroys it if that fails. The probe's 15 s began before its wait for a restore.
- **Fix:** the timeout starts after that wait.
- **Test:** `TestFailedOpenKeepsASlotThatIsBeingRestored`.
