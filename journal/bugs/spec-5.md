# spec-5: objects that a lifecycle rule deleted during downtime failed reads

State: fixed

Found by a reviewer of specifications (a model), as spec-5. Reads would be incomplete for about 40 days after three days of downtime.

- **Cause:** The retention clock stops during downtime, and the bucket's does not.
- **Fix:** An evicted segment whose object is gone expires if it is past `retention` by the wall clock.
- **Cost:** None.
- **Test:** `TestObjectsThatALifecycleRuleDeletedDuringDowntimeHaveExpired`.
