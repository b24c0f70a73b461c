# stix-versions: a STIX indicator's `modified` went backwards

State: fixed

Found by an independent tester (a model), in 2 of 2 runs. The fix of [upgrade-2](upgrade-2.md) caused it.

- **Symptom:** after an export with `--since`, a complete one had an older version of the indicator, which a consumer ignores.
- **Cause:** `modified` was the first sighting in the export. Likewise, two versions of a sighting with different counts could have the same `modified`.
- **Fix:** an indicator's `modified` is the time of the export. A sighting's is `last_seen` plus a microsecond for each further event, so a filtered export never replaces a fuller one.
- **Rejected:** the last sighting also goes backwards, with `--until`. A constant indicator would be valid from 1970, which consumers that age indicators treat as expired.
- **Cost:** each export has a new version of each indicator.
- **Tests:** `TestLaterExportHasTheNewerIndicator`, `TestSightingWithMoreEventsIsTheNewerVersion`.
- **No bug:** files written on a full machine are no indicators. P179 names uploads, and written files include `/etc/passwd` and copies of system programs. `export files` lists them.
