# journal-55: blind spots of the checker

State: fixed

The project had recorded these limits of `decoybench`.

**Fixed.** The checker compares exit statuses, a CRC-32 of each upload, and SQL columns, also in replays. An incomplete reply must begin its decoy's.
Memory totals may not differ in a replay. An invalid run exits with 2. The formats gain optional fields, so stored evidence reads as before.

**Two false violations, found with the shipped settings.** A replay sends a failing substitute for a refused input, which counted as a false handoff; the checker now requires that failure.
A client that gave up after 10 s without a greeting counted as a hang, although an overloaded proxy refuses only then (385 in one run). The limit before a greeting is now 15 s.

**Tests.** `TestEachDefectIsReportedByItsCause` and `TestBrokenBuildsFail` run builds that hang, lose a write, or change an upload, a column or an exit status.
See also `TestRunThatSkipsAScriptIsInvalidWithoutAViolation`, `TestIncompleteRepliesAndColumnsAreCompared` and `TestRefusedCommandMustFailInAReplay`.

**Limits.** Of a MySQL column, only the name and nullability are compared.
Capture nodes report their own sync times. A commit inside a reply is compared with its last byte, since clients record no time for each byte.

**Hangs that no client waited for.** With a timeout of 10 s, a client left before a greeting's 15 s, and just before 10 s after its last write.
It now fails at its timeout as before, but listens until the checker's limit. Test: `TestTimedOutClientWaitsUntilTheCheckerCanReportAHang`.

## Later fix

The checker has its own list of the constants among gauges: totals, a file system's device, type, size and mount point, a process's user and program, addresses and versions. A bare number that a pipeline has cut out of its row cannot be classified, and may still differ. Test: `TestOnlyTheGaugesOfAVolatileReplyMayChange`.
