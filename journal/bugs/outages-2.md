# outages-2: a failover to a discarded machine revived its events, but not in a follower's file

State: fixed

Found by an independent tester (a model), as outages-2. A later export had up to 10 events that the follower's file lacked, and a transcript showed one program twice.

- **Cause:** Any promotion of a decoy cancelled its `discard`, also for the events of the discarded slot.
- **Fix:** A promotion only ends the interval of the `discard`. A replacement can run an unanswered input before its commit, so its programs have the new field `replacement` and are never discarded.
- **Cost:** Egress has no such field. It is kept from 1 s before the commit, and a follower can miss what precedes the commit. So can every view for the programs of an older host. Both need a failover to the loser within a minute of its `discard`.
- **Test:** `TestEventsOfADiscardedMachineAreOmittedUntilItBecomesPrimary`, which had expected the revival, and `TestDiscardCoversOnlyTheOverlapOfItsSlot`.
