# rolling-4: a visit expired under a login that waited for its owners

State: fixed

- **Found by:** a model that tested the operator's procedures on running labs.
- **How it showed:** with `return_ttl: 20s`, one agent down and a second one replaced, logins waited 26 to 50 s and then got an empty machine, in 6 of 6 visits on emulators. The third agent had every write.
- **Cause:** a member keeps its visit only once a majority has answered, so the healthy owner let the record expire under it.
- **Fix:** a session that sees a record, but no majority while an owner is down or recovering, tells the others. They postpone the expiry while such a member, which joined before it, is there, for at most 2 minutes. A retry cannot extend that.
- **Wrong guess:** counting every member that joined before the expiry also kept a lost visit for a refused one, which `TestLostVisitIsRefusedUntilItExpires` forbids.
- **Cost:** one more request for a login while an owner is down.
- **Test:** `TestVisitDoesNotExpireUnderALoginThatWaitsForItsOwners`, which reads an empty log without the fix.
