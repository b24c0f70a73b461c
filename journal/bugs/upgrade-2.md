# upgrade-2: STIX identifiers changed with `--since`

State: fixed

Found by an independent tester (a model), as upgrade-2: 3 of 3 indicators.

- **Cause:** the identifier included the first sighting in the export.
- **Fix:** an indicator's depends on its pattern alone. A sighting that starts at another time stays another object, so a daily export overwrites no earlier count.
- **Cost:** identifiers change once. An indicator's `created` is 1970, since all its versions must share it.
- **Test:** `TestIndicatorKeepsItsIdentityInEveryTimeRange`.
