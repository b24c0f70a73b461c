# known-4: a giveaway after a reply's first 10 ms is delivered

State: fixed

Found by a model, as known-4 and journal-14. 8 of 20 sessions got it, although a clean decoy finished in time.

**Cause.** A vote judged a prefix of 10 ms or 256 KiB.

**Fix.** It waits for the end of the reply until the deadline, or for 4 MiB.

**Cost.** Nothing for a reply that ends within 10 ms. Another is sent at its end, or at the 120 ms deadline, and so is each risky line of a
script on a third-party decoy. [With all other fixes](../bugs.md#cost-of-the-fixes-together), a vote's p95 is about 2 ms higher, and under 10 ms at the peak's mix.

**Test.** `TestVoteJudgesAllOfAReplyThatEndsByDeadline`. The simulator now rejects a prefix that wins before the deadline.
