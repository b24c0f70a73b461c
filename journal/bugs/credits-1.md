# credits-1: a channel that waited for its reader deadlocks every later replay

State: fixed

Found by an independent tester (a model), as credits-1. The fix of [journal-35](journal-35.md) caused it: after 8 MB were read late while other channels ran commands, each handoff timed out.

**Cause.** A follower got every credit. It ran ahead on the long output until its queue was full, and the awaited reply was behind that.

**Fix.** A follower's channel gets no credit while it is ahead of the replay, unless a vote or the session's end waits for it.

**Test.** `TestBackpressureOnAChannelBlocksNoOther`.
