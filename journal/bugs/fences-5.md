# fences-5: a follower and a later export disagree on a close

State: fixed

Found by an independent tester (a model), as fences-5. After a proxy's partition, the follower had `proxy_lost` and 0 s, and a later export `proxy lost` and 22 s.

- **Cause:** the follower derived the close from the loss. The proxy then logged its own, dated at its return.
- **Fix:** exports give that record the reason and time of the derived close.
- **Cost:** none. The duration of such a session ends at its last command, event or upload, so it omits later output.
- **Test:** `TestCloseOfAReturningProxyEqualsTheDerivedOne`.
