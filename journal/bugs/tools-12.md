# tools-12: `--protocol` never matched a name with a capital letter

State: fixed

Found by an independent tester (a model), as tools-12. `top` listed the name.

- **Cause:** Only the filter was put in lower case.
- **Fix:** The term is too.
- **Cost:** None.
- **Test:** `TestEventsOfADiscardedMachineAreOmittedUntilItBecomesPrimary`.
