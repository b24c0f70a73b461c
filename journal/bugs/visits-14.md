# visits-14: an earlier connection's account and login record were missing

State: fixed

- **Found by:** an independent tester (a model), as visits-14.
- **How it showed:** after a login as `admin`, root got `no such user`, and `last` did not list it.
- **Cause:** neither is a write, so no slot kept them.
- **Fix:** the visit's record lists up to 16 such logins. A new slot creates their accounts and records, and the emulator's `last` prints them. An emulator has only its own account, so a session with another one escalates at its first channel.
- **Cost:** a record for each visit with a terminal or a user other than root, and a slot for a source that runs commands as a second user. External hosts get no earlier logins.
- **Test:** `TestVisitLogsInWithItsOwnCredentials`, `TestVisitLogsInToOpenSSH`.
