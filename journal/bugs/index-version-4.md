# index-version-4: an upgrade left the index of version 4 behind

State: fixed

Found by a developer (a model), while reviewing changed tests. The fix of [ledger-1](ledger-1.md) caused it.

- **Symptom:** `index-v4.sqlite` stayed beside the new index, with its credentials and commands, past any retention. Its file positions were not imported.
- **Cause:** the version rose to 5, and the list of outdated files still ended at 3. The test iterated over that list.
- **Fix:** version 4 is replaced like the others, and the positions that it had imported are kept too.
- **Cost:** none.
- **Tests:** `TestOutdatedIndexIsRemovedOnlyWhenUnused` now tries every version below the current one. `TestFilePositionsSurviveTwoUpgrades`.
