# large-slot: an evicted slot was destroyed although its host had space for it

State: fixed while the slot fits half of the host's remaining store; open beyond that, as part of [journal-1](journal-1.md)

- **Found by:** a model that read the bounds of a suspension.
- **How it showed:** a slot without an archive was destroyed at its eviction, or at an orderly stop, if it exceeded an eighth of the remaining store. On a disk of 20 GiB that is 640 MiB, below a slot's quota.
- **Cause:** the last resort had the same bound as a suspension that another slot can replace.
- **Fix:** a forced suspension, and the saving of a crashed host's slot, may take half of what remains. One writer at a time exceeds the eighth. By computation, an empty store of 16 GiB now takes 15 slots of 1 GiB instead of 9, and a disk of 8 GiB takes one instead of none.
- **Rejected:** failing the slot's write at the bound, before it is confirmed. That needs the sum of all quotas to fit the store, and 16 GiB would give each of 2,000 retained slots 8 MiB. tmpfs reports no write that reaches its limit, so a quota cannot grow on demand, and a poll is a gigabyte late. Not built.
- **Cost:** large slots leave less space for others, but never none. A large slot with a current archive takes that space too, since its host does not know of the archive.
- **Test:** `TestLargeSlotWithoutAnArchiveIsSuspendedAsALastResort`, `TestConcurrentLastResortsStayWithinTheStore`. `TestEvictedVisitIsRefused` shows the open case; its store was reduced from 16 to 4 MiB, and its memory raised by the difference, so that the same two slots still exceed the bounds.
