# quorum-1: a crash of the only agent gave the latest visits a fresh machine

State: fixed

- **Found by:** an independent tester (a model), as quorum-1.
- **How it showed:** visits that wrote just before the kill started over.
- **Cause:** records reached the disk up to 50 ms after their acknowledgement, and no second owner had them.
- **Fix:** an owner appends each change to a log before it reports it. It has been [synced](../visit-sync.md) since.
- **Cost:** one write per change and owner.
- **Test:** `TestConfirmedChangeSurvivesAPowerLossOfAllOwners`.
