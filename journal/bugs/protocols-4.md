# protocols-4: writes on a third-party cheap decoy reach no slot

State: fixed

Found by an independent tester (a model), as protocols-4. Redis `SET`, then `EVAL` and `GET` on new connections, returned nil.

**Cause.** Only bundled emulators flag writes.

**Fix.** On a third-party decoy, each input that is not known to be read-only counts as a write. Those of a generic protocol stay in the
transcript and its [backup](journal-4.md), and are replayed only when the visit connects again. The key `read_only` exempts requests.

Without that key, every request is a presumed write. Its copy takes only a free machine, and it gives no follower a higher rank.
If the copy fails, the visit starts over, as it did before. Such a source holds its machine like any visit, and is refused after an eviction.

**Open in 8d213c5.** Without `read_only`, the write was still lost if the visit returns while no machine is free, or [overlaps](bounds-5.md) a connection that cannot be handed off.
The alternatives are the failed attempt below: evicting another visit, or closing the client. A log of requests [failed too](signals-1.md). Not tried: keeping several
connections' transcripts until a machine is free. A visit's record names one backup, and the returning connection would still be answered without a full machine.

**Failed attempts.** Replaying them at once gave every scanner's `PING` a whole full host. Deferring them for every generic protocol (cc5d7b3)
brought back machines-2 and machines-6, in which other visits lost confirmed writes, and closed returning clients that had worked.

**Cost.** A source that connects twice takes a full host, and can evict a departed visit, if `read_only` is set and does not cover its requests.
Without a host, that connection closes after 50 s; with a free one, it was served within 0.2 s after each of ten kinds of Redis session. A drain copies the waiting requests too, or waits up to `return_ttl`.

## Fix after 8d213c5

A write on a third-party decoy [pins the visit](../visit-store.md) to it. The visit's log gets the connections' transcripts, which only an escalation replays, with verified replies.

Tests: `TestGenericVisitKeepsItsWritesWhileNoMachineIsFree`, `TestGenericWritesReachASlotWhenTheVisitEscalates`.
