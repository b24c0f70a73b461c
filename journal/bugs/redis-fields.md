# redis-fields: sets and gauges blocked the handoff of a Redis session

State: fixed

- **Found by** an independent tester (a model), as a lead of the area channels.
- **Symptom:** after `SMEMBERS`, `INFO` or `HELLO`, a session stayed on its cheap decoy.
- **Cause:** the shipped field file declared none of their differences. Also, no field of a protocol with counted frames could
  change its length: the comparison rewrites the follower's reply to the attacker's, and the generic codec ignores such a replacement.
- **Fix:** `KEYS` and the set commands are unordered, and the sections `clients`, `keyspace`, `memory` and `replication` of `INFO`
  have fields. A message that is a single value needs no rewrite to match. An identifier of another length still diverges there,
  since it could not be translated.
- **Cost:** the order of a set can change at a handoff, as it does at a rehash.
- **Test:** `TestRedisHandoffFollowsSetsAndGauges`, `TestRedisRepliesMatchOnlyIfTheHandoffKeepsThemCoherent`.
  They replace `TestKnownIssueOfRedisRepliesThatBlockAHandoff`.

## No bug: plain `INFO`, `HELLO` and replies of pairs

These still prevent a handoff, and must. Two real servers differ in their uptime, counters, `process_id` and client ids. Declared
as gauges they would match, and the attacker's next `INFO` would show a restart inside one connection, which breaks P2. Staying on
the original decoy is what P3 and P42 promise for a replay that differs. A rule that escalates these commands lets the full host
answer them. Sorted lines would accept two exchanged values of `CONFIG GET *` or of a large hash, so those stay ordered too.
