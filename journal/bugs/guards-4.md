# guards-4: a role's default settings locked its visit out

State: fixed

- **Found by** an independent tester (a model), as guards-4.
- **Symptom:** after `ALTER ROLE postgres SET ROLE app`, or `DROP DATABASE mysql`, the unchanged password was refused. The fix of clients-12 introduced it.
- **Cause:** the host's account query inherited the visit's session defaults or lacked its table, and a failed query locks the account.
- **Fix:** both clients override those defaults. Without its table, MariaDB is asked for the account in memory.
- **Cost:** none.
- **Test:** `TestPostgresRolesAreThoseOfTheVisit`, `TestMySQLAccountsOutliveTheirTable`.
