# connectors-4: a handoff ignores what earlier connections read, so a key that was seen to expire returns

State: fixed for connections that do not overlap

- **Found by** an independent tester (a model), as connectors-4.
- **Symptom:** `SET lock value EX 2`, and nil on a second connection after 3 s. A third was handed off, and got `value`.
- **Cause:** the visit's log had a transcript only up to the reply of a write.
- **Fix:** once a visit has written on a third-party decoy, each connection appends the rest of its transcript at its close, up to its last complete reply. A handoff replays and verifies that too.
- **Cost:** one append for each such connection, and one more connection in the replay. A read that the full machine answers differently, such as `KEYS *` on a shared server, now keeps the visit on its server, as it does within one connection.
- **Left:** reads are not logged while connections overlap, beyond 512 KiB of one connection or the log's quota, or if the proxy is lost before the close. Marking the visit as unlogged in those cases would be safe, but would end the handoffs of every client with a connection pool. A key that expires unobserved also gets its whole lifetime again.
- **Considered:** logging an overlapping connection's reads as an entry that pins no other connection. A pool's reads would be logged at its close, after later writes, and then diverge in the replay. The writer's own handoff replays no other connection at all. Reads would need their position among the writes, and so an append each. It was not built.
- **Tests:** `TestKeyThatAnEarlierConnectionSawExpireStaysAbsent`. `TestKnownIssueOfAnExpiryThatOnlyAnOverlappingConnectionSaw` expects the first case that is left.
