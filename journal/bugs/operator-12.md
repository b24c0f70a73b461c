# operator-12: the upgrade changes an address's host name and boot time

State: fixed

Found by an independent tester (a model), as operator-12.

A persona's `hostname` and `boot_time` vanished when it was learned again.

- **Cause:** neither `InheritSettings` nor the lab copied them.
- **Fix:** both do, unless the machine shows its own.
- **Cost:** none.
- **Test:** `TestLearnedPersonaKeepsWhatTheOperatorWrote`.
