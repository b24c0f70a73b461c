# signals-1: the end of a split drops a write that was still readable

State: fixed

- **Found by:** an independent tester (a model), as signals-1. It is a regression of the fix of [shells-1](shells-1.md).
- **How it showed:** Redis without `read_only` confirmed a `SET` while another connection of the visit was open. Three later `GET`s returned the value, nil and nil.
- **Cause:** the first `GET` ends the split and counts as a write. The next connection moves the visit to a full host that replays only that `GET`.
- **Why the fix stays:** before it, the same write was lost at the visit's first escalation ([protocols-4](protocols-4.md)), and so was every later one.
- **Failed attempt:** 078e0b9 logged the requests of overlapping connections in the visit's record, and each new slot replayed them. The script passed, but the log caused [six worse bugs](requestlog-1.md), so it was undone.
- **Rejected:** deferring the copy until an escalation. The record names one backup, so only the last connection's writes would reach the slot.
- **Left to try:** whole transcripts of all the visit's connections in the backups, replayed in one order with verified replies.

## Fix after 8d213c5

A visit whose connections have overlapped with writes [stays on its server](../visit-store.md).

Tests: `TestOverlappingGenericConnectionsWithoutReadOnlyStayOpen`, `TestGenericVisitStaysWithItsWritesIfNoSlotReproducesThem`.
