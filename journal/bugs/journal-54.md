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

**Under overload.** The five violations that an unreleased revision reported left no evidence, so `votes.yaml` ran again on cores that other work shared. No run had a violation.

| Cores | Votes | Fallbacks although a decoy was clean in time, all read late | Unproven |
|---|---|---|---|
| 2 | 3,816 | 28 | 0 |
| 3, scale 0.5, on 1ffecbc | 4,614 | 5 | 0 |
| 3, scale 0.9, on 1ffecbc | 6,532 | 44 | 1 |

The log explains the unproven one. The proxy decided 255 ms after the input, when its straggling primary had finished too, and sent that clean reply.
Late reads are the likely cause of the five, but that cannot be shown.

**Cost.** About 20 bytes for each late ballot.

**Test.** `TestNoDoubtfulVoteLeavesARunValid`.
