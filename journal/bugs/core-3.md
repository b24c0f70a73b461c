# core-3: an `escalate: true` giveaway is sent if it spans two reads

State: fixed

Found by an independent tester (a model), as core-3 (plain use, third-party cheap decoy).

- **Promise:** P67, docs/rules.md: "check every cheap reply, downloads included, and hand off instead of sending a match".
- **Steps:** the cheap decoys write a reply with `cowrie` in pieces 5 ms apart, with a boundary inside the word. The full host's reply is clean.
- **Effect:** the client receives the giveaway, and no handoff starts. That holds even for a risky input, whose vote has seen the whole reply and the match. In one piece, the session is handed off.
- **Cause, by reading:** `InspectOutput` (`node/proxy/policy.go`, called in `session/exchange.go`) matches each message alone. A vote's fallback does not consult `escalate`.
- **Fix:** a third-party decoy's output is inspected with up to 256 bytes of the rest of its last line, and waits up to 30 ms for those. That also follows a vote's fallback. Inspecting a tail of the delivered text would not help, since no slot can match once a part of the word has been sent.
- **Cost:** 30 ms for such a decoy's output that ends within a line and does not end the reply, as a password prompt does.
- **Left:** a pause of over 30 ms within the word, and a pattern that spans lines of two reads.
- **Repetitions:** 3 of 3 runs at 5e986ed4, and a run without the trigger passed.
- **Lab:** four attached line servers (three cheap, one full) with `giveaway: [{pattern: cowrie, escalate: true}]`. The cheap ones write `" T"`, `"echnodrome cow"` and `"rie\n"`.
- **Tests:** `TestGiveawayThatSpansOutputsEscalatesBeforeItsFirstByte` and `TestUnfinishedLineOfAThirdPartyWaitsOnlyForItsTimeout`.
