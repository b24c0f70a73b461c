# ledger-1: a Cowrie export named a session's last proxy for all its events

State: fixed

Found by an independent tester (a model), as ledger-1, after a drain.

- **Cause:** `sensor` came from the session's row.
- **Fix:** the row keeps its former owners, and an event gets the owner at its time.
- **Cost:** the index is rebuilt.
- **Test:** `TestFeedNamesTheOwnerAtTheTimeOfEachActivity`.
