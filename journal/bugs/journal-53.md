# journal-53: a hang fails no run of the checker

State: fixed

The project had recorded that clients of a lost proxy hung while the checker reported no violation.

**Cause.** Timeouts were counted, and no check read the count.

**Fix.** A client that times out is a violation if it waited 10 s after the last fault, plus as long as faults took of its wait, for TCP's backoff.
Workloads with a shorter `timeout_ms` cannot show a hang.

**Test.** `TestHangAfterTheLastFaultIsAViolation`.
