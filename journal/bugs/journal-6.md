# journal-6: one partition closes a session

State: fixed

Found by a model that read the project's journal. Seed 6178988 of the simulator failed.

**Cause.** Each leg that one fault ended counted as a failure.

**Fix.** Legs that existed at the last counted failure count with it. This comes from an earlier attempt that was not merged.

**Cost.** None.

**Test.** `TestFailureOfPrimaryAndVotersCountsOnce`, and that seed.
