# slow-stop: a stopping proxy stays ready

State: open

- **Found by:** an independent tester (a model), once in a load run. It has not been repeated.
- **How it showed:** a proxy took 35 s to exit after SIGTERM, 5 s after the other proxy was killed. The switch listed it as ready, and some new connections got no answer.
- **Cause:** `getProbeStatus` ignores the stop. Why the stop was slow is unknown.
- **Not attempted:** reporting the proxy as not ready from the signal on.
- **Test:** none.
