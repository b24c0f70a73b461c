# follow-1: a connection follows its visit to another decoy than its slot's

State: fixed

- **Found by:** CI, as a failure of `TestReaderOutlastsAShortageOfSlots`. It failed in about 1 of 100 repeats, and in 3 of 49 with short pauses of one node.
- **How it showed:** one of two overlapping connections was handed off, and the other's handoff aborted in the same millisecond, with the cause "divergence".
- **Cause:** the follower named the visit's slot, but the pool still selected a decoy by load, as in 8d213c5. A proxy that had not yet seen the end of a drain had no candidate. With several full machines, it could also ask the wrong ones.
- **Wrong guess:** that the test counted commits before the drain had reached both proxies.
- **Fix:** a request with a slot goes to that slot's decoy.
- **Test:** `TestFollowerReachesASlotWhoseDecoyWouldNotBeSelected`.
