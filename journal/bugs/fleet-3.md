# fleet-3: an attempt at the sinkhole's connection limit has no event

State: fixed

Found by an independent tester (a model). With 32 silent connections open in a slot, `wget` connected and timed out, and the log had neither an event nor a count.

**Cause.** The listener waited for a connection token before it accepted. By then its deadline had passed, and closing it discarded the connection that the kernel had completed. The packet observer had omitted the SYN as expected.

**Fix.** The listener accepts first. At the limit, a connection that has been idle for a second is closed in favor of the new one. If none is for 10 s, the new one is reported and closed.
Refusing at the limit would have recorded the attempt too, but not its URL.

**Cost.** Beside 32 connections, a program's idle one, such as that to a controller, can be closed. A slot can hold 32 more descriptors of its host.

**Test.** `TestAttemptsPastTheConnectionLimitAreAnsweredAndReported`.
