# metakeys-1: a stalled command beside a terminal ended the copies of a session

State: fixed

- **Found by:** an independent tester (a model), as metakeys-1. It is a regression of the fix of [last-2](last-2.md).
- **How it showed:** the tester stopped an exec request's `sleep` in three copies. The visit was then refused, although a fourth copy would have succeeded.
- **Cause:** a stall was final if the session had typed on any terminal.
- **Fix:** it is final only if the awaited reply is a terminal's. A terminal's command that stalls three times still ends the copies.
- **Cost:** other stalls are retried without a limit, as before last-2.
- **Test:** `TestStalledCommandBesideATerminalDoesNotEndTheCopies` fails without the fix.
