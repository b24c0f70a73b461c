# revisit-5: a written visit was evicted while another decoy kept unwritten ones

State: fixed

- **Found by:** an independent tester (a model), as revisit-5.
- **How it showed:** 4 to 6 of 35 writers were refused, while 20 readers kept their slots.
- **Cause:** the order of eviction held only within one decoy.
- **Fix:** agents report whether they have an expendable slot. The pool prefers those decoys, and may evict such a slot in its first round.
- **Cost:** none.
- **Test:** `TestVisitWithoutWritesIsEvictedFirst`, `TestDepartedVisitsOutweighTheSpeedOfAHost`.
