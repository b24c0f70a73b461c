# terminals-3: a refused command that was typed ahead again lost the visit's writes

State: fixed

- **Found by** an independent tester (a model), as terminals-3.
- **Symptom:** while no handoff succeeded, `history -c` was entered twice between two writes, the second time before the prompt.
  Later logins were closed with "the machine with the visit's writes is lost".
- **Cause:** equal lines of one exchange had to be refused before its end, or the refusal counted as unrepeatable. A terminal's exchange
  ends at the next prompt, before its type-ahead has run.
- **Fix:** that rule applies only to batches without a terminal. On a terminal the first equal line gets the substitute, and the next gets its own when it is refused.
- **Cost:** none.
- **Limit:** if several equal lines are typed ahead of another command, and only some are refused, the wrong one can get the substitute. By the code, this was so before.
- **Test:** the case `equal line typed ahead` of `TestNextLoginHasTheWritesAroundARefusedTerminalLine`.
