# revoke-1: after an agent's removal, an expired visit waited for a failed minority owner

State: fixed

Found by an independent tester (a model), as revoke-1. The fix of [outdated-owner](outdated-owner.md) caused it.

- **Symptom:** one agent was removed and another failed. A source whose visit had since expired waited until the former owners expired.
- **Cause:** the running owners had expired the record, but the proxy's list of the failed owner's ballots never did, so that owner seemed to have a newer record.
- **Fix:** an owner lists each record's remaining time. The proxy counts it from the list's arrival, so never too early, then ignores the record and wakes the logins that wait.
  A visit that has a connection when it is listed gets no such time, because it lasts for another `return_ttl`, as do the former owners.
- **Cost:** the optional field `ttl` in the list. Records that an owner lists without it do not expire.
- **Test:** `TestFailedFormerOwnerCountsOnceItsRecordExpires`, which also expects no quorum before the expiry.
