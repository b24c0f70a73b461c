# journal-12: an idle session was closed while other decoys had room

State: fixed

- **Found by:** the project's own records, as journal-12.
- **How it showed:** a decoy at its limit closed idle SSH sessions, and another machine had free slots.
- **Cause:** an agent evicted for any request, and a proxy chose by an old report of loads.
- **Fix:** a request says what it may evict. The pool first asks up to four decoys for a free slot, then for a departed visit, and only then for a connected one.
- **Cost:** up to eight refused opens before an eviction.
- **Test:** `TestOnlyASessionWithoutASlotEvictsAVisit`, `TestProtectionLimitsAnEviction`.
