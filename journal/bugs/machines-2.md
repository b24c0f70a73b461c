# machines-2: with the default `port`, an external machine is reset for ever

State: fixed

Found by an independent tester (a model), as machines-2.

- **Cause:** the agent has no port to wait for, so it leased the booting machine, and each refused open caused a reset.
- **Fix:** within `start_timeout`, a machine to which nothing has connected is not reset.
- **Rejected:** probing the public ports, since a machine need not listen on any of them.
- **Cost:** none. Such a machine still counts as in service while it boots.
- **Test:** `TestMachineWithoutAFixedPortIsResetOnlyAfterAConnection`.
