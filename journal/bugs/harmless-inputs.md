# harmless-inputs: harmless inputs prevent or delay the handoffs of a third-party visit

State: fixed

Found by an independent tester (a model) with Redis, in the fixes of [connectors-4](connectors-4.md) and [connectors-5](connectors-5.md). 5e986ed4 hands each case off at once.

| Steps | Effect | Cause | Fix |
|---|---|---|---|
| `SET`, `INFO` on a second connection, and a trigger on a third | Every later handoff diverges (4 of 4 visits) | The log has a reply that no server repeats | After a mismatch of a `read_only` request, the replay sends it twice on another connection. If the slot's own replies differ, the mismatch is no evidence |
| A probe without a line feed, such as a TLS record, and a trigger on a later connection | The visit is pinned (5 of 5) | The unterminated line was unparsed input, which counts as an unlogged write | It is an ordinary request. The decoy's side sends its EOF, and the server's EOF ends its reply, so it is logged, replayed and verified |
| `SET`, 1,000 connections with one `PING`, and a trigger | It waits 0.95 to 1.6 s, not 0.02 s (4 of 4) | The handoff opened a connection for each | A connection that only reads is skipped if an equal one has been replayed since the last write |

A read that names an argument of a write is always compared. `PTTL lock` is volatile too, and can show that the key has expired.

| Rejected | Why |
|---|---|
| A framing names the reads that are not logged, or says that its server ignores a last line | Existing framings would keep the bug |
| Compare only reads that name a written argument | `DBSIZE` and `KEYS *` would again let an expired key return |

**Left.** A read whose reply is constant and differs between the servers, such as their ids, still keeps the visit on its server, since the attacker could see the change. So does a volatile request outside `read_only`. Connections with different reads are each replayed. An expiry that only `INFO` has shown is not noticed.

**Tests.** `TestHarmlessInputsDoNotPreventAVisitsHandoff` and `TestLastLineIsRepeatedWithItsEOF`.
