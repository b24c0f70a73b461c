# tools-10: a replaced node applied its local file's retention to the archive

State: fixed

Found by an independent tester (a model), as tools-10. Reads omitted all archived sessions with status 0.

- **Cause:** It adopted before it had the cluster's settings, and never again.
- **Fix:** Nothing expires before the controllers' settings arrive, and a longer retention repeats the adoption.
- **Cost:** A node that has never reached a controller deletes nothing.
- **Test:** `TestLongerRetentionAdoptsTheSegmentsThatWereLeftOut`.
