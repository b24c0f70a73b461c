# operator-13: added agents made returning visitors lose their files

State: fixed

- **Found by:** an independent tester (a model), as operator-13.
- **How it showed:** 6 to 11 of 40 visitors got an empty machine after three proxies and agents were added.
- **Cause:** only a running proxy knew the previous owners.
- **Fix:** the settings list former owners until `return_ttl` and an hour after a change, and a connection needs a majority of those too.
- **Cost:** the settings have the optional field `former_owners`.
- **Test:** `TestSettingsKeepTheFormerOwnersOfVisits`, `TestIdleVisitSurvivesChangesOfItsOwners`.
