# journal-34: a SQL cancel misses a session that has changed proxy

State: fixed

The project had recorded this limit. The row's other case, a cancel that overtakes its query, was fixed earlier.

**Cause.** A cancel arrives on a new connection, which the flow table steers. Only that proxy's sessions were searched.
MySQL's `KILL` took this path only with `return_ttl: 0s`; otherwise the visit's server decides.

**Fix.** A proxy that lacks the session asks the others, and repeats that while the session is moving. An unanswered call is not
repeated, since a second cancel could hit a later statement.

**Cost.** A cancel with an unknown key makes two calls to each other proxy, and waits 1 s if one is silent.

**Test.** `TestCancelReachesASessionThatHasChangedProxy`.
