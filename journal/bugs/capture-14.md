# capture-14: the lost end of a session was not marked

State: fixed

Found by an independent tester (a model), as capture-14. After `accept-loss`, the transcript just stopped and `export wire` exited with 0.

- **Cause:** A gap was counted only before a later record.
- **Fix:** A session's records are compared with the last sequence number that the index has seen. An index that was built after the loss cannot know it. So nodes also keep the time of `accept-loss`, and a session without a close whose last record is older is marked as possibly incomplete. Its end time is lost, so it is listed as open until its proxy restarts.
- **Cost:** After `accept-loss`, the mark and status 1 of `export wire` also apply to earlier sessions of lost proxies, and to live ones until their next record.
- **Test:** `TestMissingEndIsMarked`, `TestEndThatMayBeLostIsMarkedWithoutAnIndex`.
