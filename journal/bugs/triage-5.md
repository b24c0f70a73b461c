# triage-5: a PostgreSQL client's text became SSH and TLS fingerprints

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** start-up parameters named `hassh`, `ja4` or `version` became fingerprints and `cowrie.client` events.
- **Cause:** readers told the proxy's properties from the client's by their names.
- **Fix:** the event says that the client has chosen its names. No other adapter lets it. In earlier logs, a PostgreSQL session has no HASSH and no SSH version.
- **Rejected:** a prefix, as MySQL's attributes have, which would rename `user` and `database` in the export.
- **Remains:** in an earlier log, a packet with only `ja4` cannot be told from the proxy's event.
- **Tests:** `TestParametersOfADatabaseClientAreNoFingerprints`, `TestParametersOfADatabaseClientAreNoSSHVersion`.
