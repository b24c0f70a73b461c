# operate-4: a replaced capture node served the log to a revoked analyst

State: fixed

Found by an independent tester (a model), as operate-4, in 2 of 2 runs, while a majority of the controllers was down.

- **Cause:** a node got revocations only from the controllers and its own cache, but the log from its peers.
- **Fix:** a starting capture node takes its peers' revocations with their fences, before it admits a writer or serves a read. Its catch-up does the same for a peer that answers later.
- **Rejected:** refusing reads until a controller answers would stop analysis during that outage, and would not help an old disk.
- **Cost:** the first reads after a start wait as writers do, and up to 3 s more if every peer hangs. The peers' revocations are unsigned, so a stolen capture key can make a starting node refuse other certificates until its next start.
- **Remainder:** as in [access-1](access-1.md), a node that reaches neither a controller nor a peer with the revocation accepts the key. A replaced proxy, switch or agent has no such exchange, and accepts it until a controller answers.
- **Test:** `TestRestartedNodeLearnsRevocationsFromItsPeer`.
