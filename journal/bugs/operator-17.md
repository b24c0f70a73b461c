# operator-17: `health` passes while no session is served

State: fixed

Found by an independent tester (a model), as operator-17.

- **Cause:** any decoy counted, also a drained one or a full machine, on which no session starts.
- **Fix:** switches need a proxy with an undrained cheap decoy. `health` needs one for each service, and names the port.
- **Cost:** a port without a decoy now fails `health`.
- **Test:** `TestHealthReportsExpiringNodesAndUnservedPorts`.
