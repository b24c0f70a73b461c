# core-3: an `escalate: true` giveaway is sent if it spans two reads

State: open

Found by an independent tester (a model), as core-3 (plain use, third-party cheap decoy).

- **Promise:** P67, docs/rules.md: "check every cheap reply, downloads included, and hand off instead of sending a match".
- **Steps:** the cheap decoys write a reply with `cowrie` in pieces 5 ms apart, with a boundary inside the word. The full host's reply is clean.
- **Effect:** the client receives the giveaway, and no handoff starts. That holds even for a risky input, whose vote has seen the whole reply and the match. In one piece, the session is handed off.
- **Cause, by reading:** `InspectOutput` (`node/proxy/policy.go`, called in `session/exchange.go`) matches each message alone. A vote's fallback does not consult `escalate`.
- **Fix left to try:** inspect the exchange's queued text with a tail of the delivered text, and withhold an unfinished line briefly; begin a hold when a vote falls back to a reply that an escalating rule has rejected.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Lab:** four attached line servers (three cheap, one full) with `giveaway: [{pattern: cowrie, escalate: true}]`. The cheap ones write `" T"`, `"echnodrome cow"` and `"rie\n"`.
- **No fix was attempted yet.** **Expected failure:** `TestKnownIssueOfAGiveawayThatSpansTwoOutputs`.
