# channels-4: a long PostgreSQL pipeline spins a proxy's core

State: fixed

Found by an independent tester (a model), as channels-4: 8,000 INSERTs in one pipeline got no reply in 40 s, and the next query failed with 53200.

**Cause.** Before each command of the pipeline, a replay waited for the replies that the emulator had sent by then. PostgreSQL keeps those in
its buffer until it gets more input. Each step compared the whole open exchange again.

**Fix.** A replay waits only for replies that the client has flushed, and compares nothing until the follower has enough frames.
The tester's script now takes 5 s.

**Cost.** An identifier that a client reads from an unflushed reply and uses in the same pipeline is not translated, so that replay diverges.

**Test.** `TestReplayedPipelineWaitsOnlyForFlushedReplies`.
