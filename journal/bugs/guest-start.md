# guest-start: a guest never becomes ready

State: open

- **Found by:** CI, once, at d894f15. In `TestGuests`, the learner was refused with "vm-1: the host is not ready" for 5 minutes. The agent's log was not kept; the test now prints it.
- **Attempts to reproduce it:** 17 guests, 12 of them beside 60 busy processes, were all in service within 28 s.
- **Wrong guess:** that the agent moves the tap to the decoy namespace before it has its address. `moveInterface` refuses an interface without one.
- **Cause:** unknown.
