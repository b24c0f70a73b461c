# handoff-17: on a terminal, a multi-line risky command delivers its giveaway

State: fixed

- **Found by** an independent tester (a model), as handoff-17.
- **Symptom:** the vote judged the prompt `> `, and the real reply had none.
- **Cause:** only the exchange of the risky line was voted on.
- **Fix:** a terminal stays risky while its replies end at a continuation prompt.
- **Cost:** one vote for each further line.
- **Test:** `TestRiskyLineOfATerminalIsVotedOnUntilItsCommandEnds`.
