# changes-3: the connections of a removed proxy hung

State: fixed

- **Found by:** the [test of random changes](../deployment-changes.md), which a model wrote.
- **How it showed:** a proxy was deleted from the file without a drain. A client that waited for a reply got neither that nor a reset in three minutes.
- **Cause:** `config apply` accepted the removal of a proxy with sessions, which then keeps its last settings and moves none. The manual's drain was not enforced.
- **Fix:** the change is refused while the proxy reports connections.
- **Remaining:** an idle proxy that is not drained can get a connection between that check and the rollout. Only that connection is affected.
- **Test:** `TestChangeThatWouldEndAConnectedVisitIsRefused`.
