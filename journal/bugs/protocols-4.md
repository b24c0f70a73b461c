# protocols-4: writes on a third-party cheap decoy reach no slot

State: open

Found by an independent tester (a model), as protocols-4. Redis `SET`, then `EVAL` and `GET` on new connections, returned nil.

**Cause.** Only bundled emulators flag writes.

**Fix.** On a third-party decoy, each input that is not known to be read-only counts as a write. Those of a generic protocol stay in the
transcript and its [backup](journal-4.md), and are replayed only when the visit connects again. The key `read_only` exempts requests.

Without that key, every request is a presumed write. Its copy takes only a free machine, and it gives no follower a higher rank.
If the copy fails, the visit stays on the cheap tier, and its [request log](signals-1.md) keeps the requests for a later slot. Such a source holds its machine like any visit, and is refused after an eviction.

**Open.** Without `read_only`, a visit stays on the cheap tier if it returns while no machine is free, or [overlaps](bounds-5.md) a connection that cannot be handed off.
Meanwhile it sees only the writes that its cheap decoy shares between connections. A later slot lacks a write of that time if:

- it exceeds the log's 16 KiB, which hold about 190 short requests or 12 KiB of data, as `test/knownissues/protocols` shows;
- it matches an escalation rule, or follows a request whose replay blocks for 10 s;
- its proxy stopped during the overlap before it had released the token, or its backup cannot be restored.

The alternatives are the failed attempt below: evicting another visit, or closing the client. Refusing a visit whose log is full would also refuse clients that only read.
Not tried: a log of any length in the proxies' backups.

**Failed attempts.** Replaying them at once gave every scanner's `PING` a whole full host. Deferring them for every generic protocol (cc5d7b3)
brought back machines-2 and machines-6, in which other visits lost confirmed writes, and closed returning clients that had worked.

**Cost.** A source that connects twice takes a full host, and can evict a departed visit, if `read_only` is set and does not cover its requests.
Without a host, that connection closes after 50 s; with a free one, it was served within 0.2 s after each of ten kinds of Redis session. A drain copies the waiting requests too, or waits up to `return_ttl`.

**Tests.** `TestWritesThatADecoyCannotReportAreSaved`, `TestGenericWritesReachASlotWhenTheVisitReturns`,
`TestGenericWritesWithoutReadOnlyTakeOnlyAFreeMachine`, `TestGenericWritesWithoutAFreeMachineReachALaterSlot`.
