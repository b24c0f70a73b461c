# clients-12: logins ignore what a visit did to its accounts (also clients-15, visits-6, visits-10)

State: fixed

- **Found by** an independent tester (a model), as clients-12.
- **Symptom:** removed or emptied passwords worked again, new accounts without a password or with a netmask failed, a locked account got no error, and `COM_CHANGE_USER` ignored the visit's password.
- **Cause:** an empty hash meant both "unchanged" and "removed". The account scripts needed one database and one account, and their failure restored the persona's passwords.
- **Fix:** initial accounts are recognizable: in MariaDB by a missing `password_last_changed`, in PostgreSQL by a secret whose salt is derived from its keys. An account that has logged in and is gone is locked and never created again. The scripts try other databases and accounts; if none works, the login is refused. A slot's login errors are relayed.
- **Cost:** database templates are built again once. A visit that removes every administrator that a script can use locks out its remaining accounts.
- **Test:** `TestMySQLAccountsAreThoseOfTheVisit`, `TestPostgresRolesAreThoseOfTheVisit`, `TestRemovedShellAccountsAreLocked`, `TestUserChangeAcceptsTheVisitsPassword`.
