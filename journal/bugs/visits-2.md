# visits-2: a disconnect during stdin locks the visit out

State: fixed

Found by an independent tester (a model), as visits-2. Every later login hung for 50 s.

**Cause.** The half-close was not in the transcript, but the exit that it caused was, so each replay waited for ever.

**Fix.** The transcript gets an EOF for each affected channel. Replaying the half-close itself would end the lease before its slot is
retained.

**Cost.** None.

**Test.** `TestFollowerGetsTheHalfCloseAndOutlastsTheCloseTimeout`, `TestReplayKeepsTheOrderAndTheRefusalsOfWrites`.
