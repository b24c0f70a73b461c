# operator-22: a rejected rules file keeps nodes from restarting

State: fixed

Found by an independent tester (a model), as operator-22.

- **Cause:** nodes and controllers validated the local rules before they looked for stored settings.
- **Fix:** they need them only without those.
- **Cost:** none.
- **Test:** `TestNodesRestartOnTheirCachesAndLocalTunnelPort`.
