# machines-12: the learner has no timeout while it opens a slot

State: fixed

Found by an independent tester (a model), as machines-12.

With process 1 of a ready slot stopped, `persona learn` waited without end.

- **Cause:** `--reply-timeout` covered only reads.
- **Fix:** it also bounds each open, after which two more slots are tried, and each login to a remote machine.
- **Not found:** why a slot once hung by itself in `TestSMTPClients/real`.
- **Cost:** none.
- **Test:** `TestHungSlotIsReplacedOrReported`.
