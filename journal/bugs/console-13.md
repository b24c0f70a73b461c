# console-13: an outdated link signs out the other tabs

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** its token was stored unchecked.
- **Fix:** a token replaces another only once the console has accepted it.
- **Test:** `TestConsolePages`.
