# connectors-9: a local `psql` rejects the password of the latest login if that was on an emulator

State: fixed

- **Found by** an independent tester (a model), as connectors-9.
- **Steps:** `lab up --all-services`. Give the persona `authentication: password` for PostgreSQL, and `{protocol: postgres, user: postgres, any_password: true}`. Log in with `chosen`, and run `select 1`, which the emulator answers. Over SSH from the same source, run `PGPASSWORD=chosen psql -h 127.0.0.1 -U postgres -c 'select 1'`.
- **Symptom:** `password authentication failed`, although docs/visits.md says that a local client needs the password of the account's latest login. It works if the database login follows the handoff.
- **Cause:** a slot learns a password only from a login that reaches it. `listDatabasePasswords` in `node/proxy/passwords.go` has only the persona's fixed passwords and those of the connection itself, and the visit keeps only a digest of a chosen one.
- **Fix:** the visit's record keeps an accepted password that is text of up to 128 bytes. A login to a shared slot reads those of its address's databases, and its binding carries them.
- **Cost:** a round trip to the owners at such a login, only if the persona has `any_password` for a database. The owners' disks now hold chosen passwords, as the capture log does.
- **Left:** of several fixed passwords of an account, a local client needs the first if only an emulator has seen a login with another.
- **Test:** `TestLocalClientUsesAPasswordThatWasChosenOnAnEmulator`.
