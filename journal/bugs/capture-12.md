# capture-12: a full volume prevented eviction

State: fixed

Found by an independent tester (a model), as capture-12. With no free byte, the outage never ended.

- **Cause:** Eviction and expiry wrote a file before they removed one.
- **Fix:** If that write fails, they remove the segment first. After a crash in between, the remaining index makes the node adopt or expire it again.
- **Cost:** None.
- **Test:** `TestFullVolumeStillEvictsAndExpires`.
