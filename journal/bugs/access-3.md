# access-3: proxies with different identity secrets go undetected

State: fixed

Left by the fix of [tools-9](tools-9.md), whose author (a model) recorded it. One address showed two host names and host keys, and `health` passed.

- **Cause:** nothing compared the secrets.
- **Fix:** each proxy reports a digest of its secret. One that differs from most registered proxies is not ready, and `health` names the cause. Among equally many, the earliest registration decides.
- **Rejected:** if the earliest registration always decided, a rolling restart would leave only the wrong proxy ready. Storing the first digest for good would prevent a deliberate change.
- **Cost:** that proxy adopts no session, and gets new flows only if no other is ready. The comparison needs a majority of controllers.
- **Test:** `TestProxyWithAnotherIdentitySecretIsNotReady`.
