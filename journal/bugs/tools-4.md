# tools-4: a node that rejected settings loses the previous ones at its restart

State: fixed

Found by an independent tester (a model), as tools-4.

Capture nodes then had no archive at all.

- **Cause:** the cache held only the newest version.
- **Fix:** it also holds the last accepted one, which a rejecting watcher gets at start.
- **Cost:** the cache is twice as large.
- **Test:** `TestRestartedNodeKeepsItsLastAcceptedSettings`.
