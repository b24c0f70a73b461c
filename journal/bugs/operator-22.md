# operator-22: a rejected rules file keeps nodes from restarting

State: fixed

Found by an independent tester (a model), as operator-22.

- **Cause:** nodes and controllers validated the local rules before they looked for stored settings.
- **Fix:** they need them only without those.
- **A regression of the first fix:** its added read could fail with "leader changed" on a new voter, whose restart then cost a new cluster its majority. That failed 2 of 90 runs of the controller's tests on a loaded machine. The initialization is now repeated.
- **Cost:** none.
- **Test:** `TestNodesRestartOnTheirCachesAndLocalTunnelPort`.
