# faultrun-6: a former owner closed the leases of sessions that were just taken over

State: fixed

Found by an independent tester (a model), as faultrun-6: 1% of idle sessions, and 30% if the backup's packets were delayed.

- **Cause:** A former owner that learned of the takeover from a visit's owners or a switch closed its leases, possibly before the backup had resumed them.
- **Fix:** That of [machineloss-1](machineloss-1.md): it suspends a slot's lease instead, as in a drain.
- **Cost:** None beyond that one's.
- **Test:** `TestFormerOwnerLeavesThePrimaryToItsBackup`.
