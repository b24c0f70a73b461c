# slow-stop: a stopping proxy stays ready

State: fixed

- **Found by:** an independent tester (a model), once in a load run.
- **How it showed:** a proxy took 35 s to exit after SIGTERM, 5 s after the other proxy was killed. The switch listed it as ready, and some new connections got no answer.
- **Cause:** the signal closed the listener, but probes still reported the proxy as ready. A stop waits `lease_grace_period` and 5 s for a session's writes to reach a slot. A write with paused full hosts reproduced the 35 s.
- **Fix:** from the signal on, the proxy is not ready for switches, migrations and `health`. The wait for the writes is unchanged.
- **Cost:** none.
- **Test:** `TestStoppingProxyGetsNoNewConnections`.
