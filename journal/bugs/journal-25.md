# journal-25: a stolen controller certificate cannot be revoked

State: fixed

Found by a review of the project's records (a model), as journal-25.

- **Cause:** etcd checked its peers' certificates itself, and knows no revocation by date.
- **Fix:** the controller owns the peer port, applies the revocations, and relays to etcd on the loopback interface. It saves them, so they apply before etcd runs. etcd still dials every listed controller, so a stolen machine must leave the inventory.
- **Cost:** a local hop for replication (not measured).
- **Test:** `TestRevokedControllerIsRefusedAndItsReplacementJoins`.
