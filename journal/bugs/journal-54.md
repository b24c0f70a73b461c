# journal-54: the vote check leaves doubtful votes undecided

State: fixed

The project had recorded that congestion or an earlier fault excused a vote without proof. A voter's fault at any time, even after the vote, also removed its ballot.

**Fix.** Each late ballot in the log says whether the proxy had read the end of that reply by the deadline. If a decoy's journal has a clean reply in time that the client did not get:

| Evidence | Verdict |
|---|---|
| That decoy had a fault during the vote | Correct |
| The client waited for the deadline, the checker measured congestion on that proxy, and the ballot was not read in time | Correct; `late_read_vote_count` |
| The ballot was read in time, or there was no congestion and no earlier fault | Violation |
| Anything else | The run is invalid |

The read time is the proxy's own, as the promise defines it, and is believed only together with the checker's measurement.

`votes.yaml` on two busy cores gave 28 such fallbacks in 3,816 votes. All were read late. The five violations that an unreleased revision reported left no evidence, so they remain unexplained.

**Cost.** About 20 bytes for each late ballot.

**Test.** `TestNoDoubtfulVoteLeavesARunValid`.
