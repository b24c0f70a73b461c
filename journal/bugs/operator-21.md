# operator-21: `tunnel_port` is read from the cache, so a later restart cuts all traffic

State: fixed

Found by an independent tester (a model), as operator-21.

- **Cause:** switches and proxies opened their tunnels with the cached inventory.
- **Fix:** a member's state always has the local file's port, as documented.
- **Cost:** none.
- **Test:** `TestNodesRestartOnTheirCachesAndLocalTunnelPort`.
