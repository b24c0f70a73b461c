# review2-5: a source that retried stayed refused after its third-party server had restarted

State: fixed

Found by an independent tester (a model). The fix of [stock-6](stock-6.md) caused it, and no release had it.

- **Symptom:** each connection was closed, still 62 s later with a `return_ttl` of 10 s.
- **Cause:** a login kept the visit before its decoy had refused it.
- **Fix:** a connection keeps a visit with another's writes on a third-party decoy only once that decoy has admitted it.
- **Cost:** a connection that never logs in no longer keeps such a visit.
- **Test:** `TestOnlyAConnectionThatReachesAPinnedDecoyKeepsItsVisit`.
