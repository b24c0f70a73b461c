# journal-15: a vote without voters sends the giveaway at once

State: fixed

Found by a model that read the project's journal. A decoy returned 85 ms later, within the deadline.

**Cause.** The vote fell back when no ballot was pending.

**Fix.** It waits until three decoys have a giveaway or the deadline has passed, and retries opens every 20 ms. Fewer decoys still vote if
no others exist, and a script on a third-party decoy is still one exchange.

**Cost.** An unavoidable giveaway takes until the deadline.

**Test.** `TestVoteWithoutVotersWaitsForADecoyToReturn`.
