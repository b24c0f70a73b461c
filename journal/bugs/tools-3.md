# tools-3: a checkpoint was reused with another filter

State: fixed

Found by an independent tester (a model), as tools-3. The second export was empty, with status 0.

- **Cause:** The checkpoint did not record its filter.
- **Fix:** It does, and another filter is refused.
- **Cost:** Changing the filters of a Cowrie file needs a new file.
- **Test:** `TestIdleFileFollowsARotationAndKeepsItsFilter`.
