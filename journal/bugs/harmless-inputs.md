# harmless-inputs: harmless inputs prevent or delay the handoffs of a third-party visit

State: open

Found by an independent tester (a model) with Redis, in the fixes of [connectors-4](connectors-4.md) and [connectors-5](connectors-5.md). 5e986ed4 hands each case off at once. The fixes stay, since their bugs were a wrong answer and a silent loss, and these are neither.

| Steps | Effect | Cause | Fix left to try |
|---|---|---|---|
| `SET`, `INFO` on a second connection, and a trigger on a third | Every later handoff diverges (4 of 4 visits) | `logLastReads` logs a reply that no other server repeats | Let a framing name the reads that are not logged |
| A probe without a line feed, such as a TLS record, and a trigger on a later connection | The visit is pinned (5 of 5) | The unterminated line is unparsed input, which counts as an unlogged write | Replay such a line with its EOF; or let a framing say that its server ignores one |
| `SET`, 1,000 connections with one `PING`, and a trigger | It waits 0.95 to 1.6 s, not 0.02 s (4 of 4) | Each connection is an entry of the log, which the handoff replays | Skip an entry that equals the preceding one |

**Test.** `TestKnownIssueOfHarmlessInputsThatPreventAVisitsHandoff` has the first two rows.
