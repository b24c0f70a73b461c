# audit-2: a follower kept a close that the returning proxy had corrected

State: fixed

- **Found by:** an independent tester (a model), as audit-2.
- **How it showed:** after a proxy's partition, the Cowrie follower had `proxy_lost` for 3 of 10 sessions, and a later export another reason and time.
- **Cause:** the feed dropped every close of a session whose close it had derived, but [fences-5](fences-5.md) made only those with the reason `proxy lost` equal to it.
- **Fix:** the feed retracts the derived close and returns the logged one.
- **Cost:** the follower's file has two closes and a retraction for such a session.
- **Test:** `TestFeedReplacesADerivedCloseByOneWithAnotherReason`. The late close of `TestSessionOfALostProxyEndsItsUploadAndClosesOnce` had no reason, and so required this bug; it now has the one that a lost proxy logs.
