# console-10: live pages go stale without saying so

State: fixed

- **Found by:** an independent tester (a model).
- **Cause:** a session's page kept its page number, and a list stopped refreshing once the index was current.
- **Fix:** the last page of an open session follows it, and its other pages link there. A list refreshes while it has or selects open sessions.
- **Test:** `TestConsolePages`.
