# channels-2: PostgreSQL's Flush stalls a vote, and the rows then escape it

State: fixed

Found by an independent tester (a model), as channels-2: after Parse, Describe and Flush, the median reply took 155 ms, and
8 of 12 sessions got a giveaway in the rows.

**Cause.** The reply to a Flush has no End, so the vote waited for its deadline. The Bind belongs to the same command, and got no vote.

**Fix.** While the last input is a Flush, a vote judges what has arrived. Each later output of the exchange is judged before
it is sent, and a giveaway starts another vote. The voters get the further inputs at once. The tester's script now has a median of 4 ms and no giveaway.

**Cost.** Such an exchange can have two vote events.

**Test.** `TestFlushedPrefixIsNotDelayedAndTheRestIsVotedOn`.
