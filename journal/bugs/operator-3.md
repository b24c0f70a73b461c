# operator-3: an agent's `metrics_port` resets the sessions on its full machines

State: fixed

Found by an independent tester (a model), as operator-3.

- **Cause:** proxies replaced their link to an agent when any of its keys changed.
- **Fix:** only a new address does so.
- **Cost:** a proxy uses an agent's new `machine` label only after its own restart.
- **Test:** `TestChangeOfAnyKeyKeepsSessionsAndVisits`. Its first version passed without the fix, because a failover hid the lost slot.
