# shells-1: after one overlap, every later write of a generic visit is dropped

State: fixed

Found by an independent tester (a model), as shells-1. Two Redis connections without `read_only` overlapped and closed.
15 s later, with free full hosts, `SET` was confirmed, and after an `EVAL`, `GET` returned nil.

**Cause.** The fix of [bounds-5](bounds-5.md) leaves such a visit split without a slot. No request of a split visit counts as a write, and the split never ended.

**Fix.** The owners tell the token's holder when no other session is a member. Once a majority says so, the holder ends the split.
That needs no message from the departed connections' proxies. Earlier agents omit the field, so the visit stays split while they are needed for a majority.
Other protocols' visits stay split, which drops none of their writes.

**Cost.** Each new overlap attempts one handoff again.

**Not covered.** A request that precedes the owners' removal of the other connection still overlaps it, as in [protocols-4](protocols-4.md).
The tester also saw that one connection's `EVAL` closes the other during an overlap. That is unchanged: the other's cheap host may lack
a write, and no replay can move it to the full host.

**Test.** `TestGenericWritesAreSavedAfterAnOverlapHasEnded`.
