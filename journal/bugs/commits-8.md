# commits-8: a silent Modbus connection waited for its paused former proxy

State: fixed

A tester (a model) paused the proxy of Modbus clients that had sent nothing yet. They were taken over, and their first requests waited until that proxy resumed.

**Cause.** The first connection of a new visit reserves its token. A successor fenced the former owner in the visit only if the session had entered it, which a dormant one has not.

**Fix.** It fences the former owner of a dormant session too.

**Cost.** Such a connection's visit is stored although it has sent nothing.

**Test.** `TestSilentConnectionDoesNotWaitForItsFormerProxy`.
