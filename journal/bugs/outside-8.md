# outside-8: `--asn` found nothing in a GeoIP2 Enterprise file

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** no session, and status 0.
- **Cause:** that layout has the AS under `traits`.
- **Fix:** both fields are read there too.
- **Test:** `TestFilesOfSeveralLayoutsAreJoined`.
