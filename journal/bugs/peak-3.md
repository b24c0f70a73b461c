# peak-3: proxies moved sessions without an overload, and reported none

State: fixed by reading; the run of 224 cores was not repeated

- **Found by:** an independent tester (a model). Proxies logged 267 times that they moved sessions "because of overload", 29 times before the first session, and moved over 6,000. `health` passed.
- **Cause:** a switch only compares proxies, so a log latency of 4 ms beside 2 ms sufficed. The warning did not need a session.
- **Fix:** a proxy also needs a load of 85%, or a log latency of 20 ms, to move sessions. `health` fails while it does. New flows still prefer the faster proxies.
- **Test:** `TestProxyThatIsOnlySlowerThanItsPeersKeepsItsSessions`.
