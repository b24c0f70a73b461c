# capture-14: the lost end of a session was not marked

State: fixed

Found by an independent tester (a model), as capture-14. After `accept-loss`, the transcript just stopped and `export wire` exited with 0.

- **Cause:** A gap was counted only before a later record.
- **Fix:** A session's records are compared with the last sequence number that the index has seen. An index that was built after the loss cannot know it, and lists the session as open.
- **Cost:** None.
- **Test:** `TestMissingEndIsMarked`.
