# tools-1: after two idle rotations, a page went to a deleted file

State: fixed

Found by an independent tester (a model), as tools-1. 21 of 35 events were in no file.

- **Cause:** A rotation was noticed only after a write.
- **Fix:** It is checked before every page, also an empty one.
- **Cost:** Two `stat` calls for each poll.
- **Test:** `TestIdleFileFollowsARotationAndKeepsItsFilter`.
