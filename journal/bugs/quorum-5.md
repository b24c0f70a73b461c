# quorum-5: after an agent was removed, one failure stopped every visit

State: fixed

- **Found by:** an independent tester (a model), as quorum-5.
- **How it showed:** for `return_ttl`, no login succeeded while one of the two remaining agents was down.
- **Cause:** the majority of the former three owners needed both that were left.
- **Fix:** of former owners that have lost a member, one that has listed its visits since may fail. The current owners still need a majority.
- **Cost:** the first fix accepted any available one, which caused [outdated-owner](outdated-owner.md).
- **Test:** `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne`.
