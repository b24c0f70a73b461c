# tools-7: `health` does not warn about a node's expiring certificate

State: fixed

Found by an independent tester (a model), as tools-7.

- **Cause:** it read only local files, and a node's certificate is only on that node.
- **Fix:** it also checks the certificate that each node presents.
- **Cost:** none.
- **Test:** `TestHealthReportsExpiringNodesAndUnservedPorts`.
