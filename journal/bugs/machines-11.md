# machines-11: a slot whose process 1 had died locked its visit out

State: fixed

- **Found by:** an independent tester (a model), as machines-11.
- **How it showed:** each login was closed, and renewed the visit.
- **Cause:** the failed open looked like a live server's refusal.
- **Fix:** the host probes the slot after such a failure, releases a dead one and reports it as gone.
- **Cost:** none.
- **Test:** `TestOnlyADeadSlotIsReportedAsGone`.
