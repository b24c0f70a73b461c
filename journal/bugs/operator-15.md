# operator-15: a revoked capture node kept receiving records

State: fixed

Found by an independent tester (a model), as operator-15. It stored 10 of 12 later sessions.

- **Cause:** A revocation closed only accepted connections.
- **Fix:** Connections to capture nodes, agents and RPC servers are tracked as well (`pki.NewClientConn`).
- **Cost:** Revoking a running agent also ends the proxies' TCP links to it.
- **Test:** `TestRevokedNodeReceivesNoMoreRecords`.
