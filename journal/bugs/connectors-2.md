# connectors-2: a rolling restart of the agents forgets the password that `any_password` has accepted

State: fixed

- **Found by** an independent tester (a model), as connectors-2.
- **Symptom:** after three agents had restarted in turn, a visit without writes had its chosen password rejected, and another accepted.
- **Cause:** an owner stored and listed only entries with a promise. Loading also dropped the attempts of a record without a higher ballot, and cut their lifetime to `return_ttl`.
- **Fix:** an owner syncs an accepted password before it reports it, and saves rejected ones with its next transaction. Loading merges attempts and keeps their lifetime. The repair lists accepted passwords and copies them to owners that lack them.
- **Cost:** a visit's first accepted password waits for one sync. `visits.db` and each repair's list gain one entry for each source that has chosen a password, for 24 hours and up to about 200,000. The format stays at version 2.
- **Limit:** the verdict waits for the first owner only; the others get it at the same moment as the client. Rejected guesses of the last 200 ms may be counted again after a power loss of all owners.
- **Tests:** `TestChosenPasswordSurvivesAPowerLossOfAllOwners`, `TestStoredPasswordsOutliveTheVisitAndExpire` and `TestChosenPasswordIsCopiedToEmptyOwners`.
