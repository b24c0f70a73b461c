# analysis-16: a machine that lost a handoff still reported its programs (also console-5)

State: fixed

Found by an independent tester (a model), as analysis-16. 20 commands gave up to 27 program events.

- **Cause:** Both competitors run the trigger, and each reports from its claim on.
- **Fix:** The proxy logs a `discard` event for the loser before the commit. Transcripts and exports omit what that machine reports, within the bounds of outages-1 and outages-2. Publishing only after a promotion was rejected, because a failed handoff would lose its evidence. A follower still writes what the loser reports before the commit, and `egress` lists the packets of both.
- **Cost:** One event for each competitor.
- **Test:** `TestLosingCompetitorIsDiscarded`, `TestEventsOfADiscardedMachineAreOmittedUntilItBecomesPrimary`.
