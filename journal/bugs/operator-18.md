# operator-18: `lab up` with fewer capture nodes makes part of the log unreadable

State: fixed

Found by an independent tester (a model), as operator-18.

- **Cause:** `Generate` ignored the earlier deployment.
- **Fix:** the default count includes the earlier nodes. A plan that leaves out or moves one that has data is refused.
- **Cost:** that refusal.
- **Test:** `TestGenerateKeepsEarlierCaptureNodes`.
