# machineloss-1: a returning proxy closes the slots of sessions that were taken over

State: fixed

Found by a developer (a model), with the test for [journal-57](journal-57.md). A machine with a proxy and its sessions' slots was cut off for a second.
In some runs, the sessions were taken over and then closed with "has no leg 1 of session".

- **Cause:** the former owner learned of the takeover and closed its leases, over its local link. That is harmless once the successor has fenced them, but the successor was still dialing the agent.
- **Fix:** a proxy that drops a moved session suspends its leases of full machines.
- **Cost:** if the successor never resumes one, it stays in use for `lease_grace_period`, as after a proxy's crash.
- **Test:** `TestSessionsKeepTheirStateWhenTheirProxyAndSlotAreCutOffTogether` now forces that order.
