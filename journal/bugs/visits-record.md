# visits-record: a visit starts over after its record is lost

State: fixed

The README listed this. It took the removal of two owners at once, or a power loss of the only agent.

**Cause.** No remaining owner had the record, and the change log was never synced.

**Fix.** A change that removes a majority of a visit's owners within `return_ttl` is refused. An only owner syncs before it answers.
An incomplete last entry no longer hides later ones. `visits.db` has version 1, as does a file without a version; another is left unused.

**Failed attempt.** The first check also refused a cluster without visits, which broke the set-up of operator-13's script. `config apply` now asks the removed agents.

**Cost.** One sync for each change with a single agent. Replacing that agent takes two changes.

**Tests.** `TestAMajorityOfAVisitsOwnersCannotBeRemovedWithinReturnTTL`, `TestConfirmedChangeSurvivesAPowerLossOfTheOnlyOwner`,
`TestStoreOpensWithoutAVersionAndRefusesALaterOne`.
