# journal-13: a stalled proxy sends a giveaway

State: fixed

Found by a model that read the project's journal. A clean reply was already in its socket.

**Cause.** The timer ran before the readers.

**Fix.** If the proxy notices the deadline over 2 ms late, it reads for 10 ms more. A reply that is read then beats only a giveaway.

**Cost.** 10 ms after a stall. A clean straggler that finished during the stall can win too, since the proxy cannot tell. A congested link
still loses.

**Test.** `TestStalledProxyReadsWaitingRepliesBeforeItSendsAGiveaway`. The simulator's rule for late winners allows exactly this case.
