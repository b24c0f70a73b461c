# quorum-1: a crash of the only agent gave the latest visits a fresh machine

State: fixed

- **Found by:** an independent tester (a model), as quorum-1.
- **How it showed:** visits that wrote just before the kill started over.
- **Cause:** records reached the disk up to 50 ms after their acknowledgement, and no second owner had them.
- **Fix:** an owner appends each change to a log before it reports it. The log is not synced, so a power loss of the only agent can still lose the last 200 ms.
- **Cost:** one write per change and owner.
- **Test:** `TestConfirmedChangeSurvivesACrashOfTheOnlyOwner`.
