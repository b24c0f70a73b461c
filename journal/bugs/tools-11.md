# tools-11: a session whose start had expired was in no search

State: fixed

Found by an independent tester (a model), as tools-11. A new index omitted its recent commands and mail.

- **Cause:** Searches required the connect event, and the hasher never passed a gap.
- **Fix:** Any own record makes a session, the hasher passes gaps that are final, and mail is recognized by its commands.
- **Second fix:** large input is stored as a reference, which needs the session's start, so it became unreadable before its own retention ended. A session now uses references only in its first 5 minutes, and segments are kept 5 minutes longer. References of earlier releases stay marked gaps.
- **No bug:** a new index has no protocol or addresses for such a session. They are in its connect record, which the retention has deleted as promised.
- **Cost:** uploads after a session's first 5 minutes are stored twice, as wire bytes and as input.
- **Tests:** `TestSessionWhoseStartHasExpiredIsFoundWithItsMail`, `TestInputOfAnOldSessionIsReadableWithoutItsStart`.
