# visits-failover: a session that fails over without a majority misses another connection's write

State: fixed

Found by a model that followed a lead: an S7comm session read a stale slot after agents were killed. Killing agents alone did not repeat it in
8,030 requests. A partition did, for SSH: a proxy missed a write in its session's slot, replayed the session on the one agent that it
reached, and answered that the file did not exist.

**Cause.** A member's status includes its pending changes, so the new slot counted as the visit's before any owner had accepted it.
Only a session that had written waited for them.

**Fix.** After a failover between slots, the first output waits for the owners. If they keep the other slot, the session closes.

**Cost.** One round trip for each such failover. Without a majority, a reader then waits as a writer does.

**Test.** `TestFailoverWithoutAMajorityMissesNoWrite`.
