# connectors-1: a failover repeats a session's writes on the third-party server that already has them

State: fixed

- **Found by** an independent tester (a model), as connectors-1.
- **Symptom:** after `RPUSH jobs a` and a restart of the cheap host's agent, the session closed and the list was `a a a a a`.
- **Cause:** only another session's hidden write forbade a replay. Replacements opened on the server that had kept the session's own, and did so again after each divergence.
- **Fix:** [one leg writes on each server](../third-party-replays.md). The session moves to a server without its writes, or to a full machine.
- **Cost:** with neither, it closes after the minute of a failover, also where a second replay would have been harmless.
- **Tests:** `TestNoServerGetsAWriteTwice`, `TestWritesAreReplayedOnAnotherServer`, `TestSessionEscalatesIfEveryServerHasItsWrites` and `TestSessionWithoutAnUnwrittenServerTakesASlotThatIsFreeLater`.
