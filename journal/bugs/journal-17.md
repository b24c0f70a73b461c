# journal-17: a failover closes a session after type-ahead

State: open

Found by a model that read the project's journal. The simulator excludes it, and scripts with volatile output on a full machine.

**Cause.** The position of an echo, and the command of a volatile line, are not in the transcript.

**Attempts.** Keys now wait for the text before them (handoff-1). With the exclusion removed, at least 20 of 60,000 schedules still fail,
such as seed 3172. The session closes, and no reply is wrong.

**Test.** The simulator without `isReproducible` in `mayEndEarly`.
`TestKnownIssuesOfFailover` expects the failure.
