# machines-12: the learner has no timeout while it opens a slot

State: fixed

Found by an independent tester (a model), as machines-12.

With process 1 of a ready slot stopped, `persona learn` waited without end.

- **Cause:** `--reply-timeout` covered only reads.
- **Fix:** it also bounds each open, after which two more slots are tried, and each login to a remote machine.
- **A slot could also hang by itself,** as probably in `TestSMTPClients/real`. A seccomp listener reports `POLLERR` when a signal, such as Go's preemption, interrupts its lock. Go's poller then failed the read, the loop ended, and every later intercepted call waited for ever. The loop now continues. Under a flood of SIGURG, 8 of 10 runs hung before and 0 of 20 after.
- **Cost:** none.
- **Tests:** `TestHungSlotIsReplacedOrReported`, `TestCallsAreAnsweredDespiteSignals`.
