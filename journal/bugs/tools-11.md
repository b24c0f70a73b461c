# tools-11: a session whose start had expired was in no search

State: fixed

Found by an independent tester (a model), as tools-11. A new index omitted its recent commands and mail.

- **Cause:** Searches required the connect event, and the hasher never passed a gap.
- **Fix:** Any own record makes a session, the hasher passes gaps that are final, and mail is recognized by its commands. Input that is stored as a reference still needs the session's start, and stays a marked gap.
- **Cost:** Such a session has no protocol or addresses.
- **Test:** `TestSessionWhoseStartHasExpiredIsFoundWithItsMail`.
