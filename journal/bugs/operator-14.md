# operator-14: controllers wait without end for a controller that was removed

State: fixed

Found by an independent tester (a model), as operator-14.

After a restart of both others, they waited for the removed one's disk.

- **Cause:** they listed their peers from the local file.
- **Fix:** each saves the inventory's controllers in `peers.v1.json`. Those that only the local file has still count unless they are recorded as removed, because the record may come from an old disk. Nodes likewise try the cached and the local controllers.
- **Cost:** one more synced file per change.
- **Test:** `TestControllersRestartWithoutARemovedOne`.
