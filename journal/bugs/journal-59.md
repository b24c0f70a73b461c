# journal-59: the reducer drops connections that are far behind schedule

State: fixed

The project had recorded 38 violations of a sampled run whose lab started 40 s late. Their evidence was not kept, so they cannot be examined.

- **Cause:** hosts select an escalating session's records by its scheduled time. The checker took the missing records of a later connection for lost input.
- **Fix:** a connection that is over 30 s late, outside the sample and without records makes the run invalid. Missing records of any other connection remain a violation.
- **Rejected:** without the limit, hosts would keep every later connection of a busy source, which defeats the sampling.
- **Test:** `TestOnlyALateConnectionMayLackServerRecords`.
