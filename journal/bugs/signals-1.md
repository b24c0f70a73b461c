# signals-1: the end of a split drops a write that was still readable

State: fixed

Found by an independent tester (a model), as signals-1. It is a regression of the fix of [shells-1](shells-1.md).
Redis without `read_only` confirmed a `SET` while another connection of the visit was open. Three later `GET`s returned the value, nil and nil.

**Cause.** A slot replayed one session, and nothing kept the requests of the others. The first `GET` ends the split and counts as a write,
so the next connection moved the visit to a full host with only that `GET`.

**Fix.** A session that releases the token without a slot first appends its answered requests to a log in the visit's record. The token orders them.
Each new slot replays that log, on one connection per session, interleaved with the replay of its own session.

**Rejected.** Deferring the copy until an escalation: the record names one backup, so only the last connection's writes would reach the slot.

**Cost.** Such a visit's record grows by up to 16 KiB, and changes at each pass of the token until then. Its handoff also waits for the log's replay, 10 s at most.
In one run each, 400 requests that alternated between two connections took 29 ms each instead of 9.
Earlier agents and proxies drop the field, which loses the requests as before.

**Not covered.** Requests that the log lacks are [protocols-4](protocols-4.md). As in a copy, the replies are not compared, so a request that only the cheap decoy
refused takes effect in the slot. For that reason the log omits requests that match an escalation rule.

**Tests.** `TestGenericWritesOfAnOverlapReachALaterSlotInOrder`, `TestRequestLogKeepsABoundedPrefixWithoutDuplicates`.
