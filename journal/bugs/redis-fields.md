# redis-fields: INFO, HELLO and SMEMBERS block the handoff of a Redis session

State: open

Found by an independent tester (a model), as a lead of the area channels. Two servers differ in their counters, identifiers and
hash order, and the shipped field file declares none of these. The session stays on its cheap decoy, as P3 permits.

No fix has been attempted. Left to try: fields for INFO and HELLO, and `unordered_lines` for sets. A `process_id` of another length
cannot be translated in a counted frame, and a set's order would change at the handoff.

**Test.** `TestKnownIssueOfRedisRepliesThatBlockAHandoff`.
