# history-9: drain --wait returns while writes exist only in that proxy

State: fixed

Found by an independent tester (a model), as history-9. A restart after the drain lost 5 of 8 visits.

**Cause.** The wait counted only connections, and a copy slept up to 30 s between attempts.

**Fix.** It also counts `visit_copies_pending`, and a drained proxy retries each second. An aborted session starts its copy too.

**Cost.** A drain waits for a slot, up to `return_ttl`.

**Test.** `TestDrainWaitsForWritesThatHaveNoSlot`.
