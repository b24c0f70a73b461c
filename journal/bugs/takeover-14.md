# takeover-14: an upload is truncated if its follower is replaced

State: fixed

Found by an independent tester (a model), as takeover-14. The next login saw a third of a confirmed file.

**Cause.** Writes to an open file were not `Persistent`, and nothing retained the successor of a retained follower.

**Fix.** The emulator reports each write. A session is unsaved again when its retained follower is closed or lost.

**Cost.** One more replay.

**Test.** `TestLostRetainedFollowerIsReplaced`.
