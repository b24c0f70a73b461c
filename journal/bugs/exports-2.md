# exports-2: a rotated Cowrie file from `pzstd` was not read

State: fixed

- **Found by:** an independent tester (a model), as exports-2. It is a case of [analysis-3](analysis-3.md).
- **How it showed:** after an imitated power loss and a rotation with `pzstd`, the exporter repeated up to 1,752 events.
- **Cause:** such a file starts with a skippable frame, whose magic number was not recognized.
- **Fix:** it is recognized, at no cost.
- **Test:** the case `pzstd` of `TestRotatedCopyShowsWhichLinesSurvivedAPowerLoss` fails without the fix. The script passes.
