# quorum-2: an erased owner and the empty third outvoted a visit's record

State: fixed

- **Found by:** an independent tester (a model), as quorum-2.
- **How it showed:** after one agent had lost its disk, a pause of the other made visits start over.
- **Cause:** only two owners got a change.
- **Fix:** a member that changes the record sends it to all three, and leaves only after each available one has it. Replies still wait for two.
- **Cost:** a third stream for each connection that changes its visit. With two agents, the switch stores every such visit.
- **Test:** `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne`.
