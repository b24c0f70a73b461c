# protocols-4: writes on a third-party cheap decoy reach no slot

State: fixed

Found by an independent tester (a model), as protocols-4. Redis `SET`, then `EVAL` and `GET` on new connections, returned nil.

**Cause.** Only bundled emulators flag writes.

**Fix.** On a third-party decoy, each input that is not known to be read-only counts as a write. Those of a generic protocol stay in the
transcript and its [backup](journal-4.md), and are replayed only when the visit connects again. `read_only` exempts requests.

**Failed attempt.** Replaying them at once gave every scanner's `PING` a whole full host.

**Cost.** A source that connects twice takes a full host, and can evict a departed visit, unless `read_only` covers its requests.
Without a host, that connection closes after 50 s. A drain copies the waiting requests too, or waits up to `return_ttl`.

**Tests.** `TestWritesThatADecoyCannotReportAreSaved`, `TestGenericWritesReachASlotWhenTheVisitReturns`.
