# retention-clock: a retention that was set again deleted nothing

State: fixed

Found by an independent tester (a model), by reading.

- **Symptom:** after a time without `retention`, expiry lagged by that whole time.
- **Cause:** the saved clock stood still meanwhile, and the difference then counted as a clock jump.
- **Fix:** a node without a retention removes its clock, so the next one starts from the wall clock.
- **Cost:** none.
- **Test:** `TestRetentionAppliesAtOnceAfterATimeWithoutIt`.
