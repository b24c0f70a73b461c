# public-4: the sinkhole refuses all but three ports

State: fixed

- **Found by:** a model that followed public reports about other honeypots.
- **How it showed:** `wget http://192.0.2.8:8080/a` and `ssh -W 192.0.2.8:587` were refused. The attempt was an `egress` event with its destination, but had no URL or mail.
- **Cause:** the sinkhole listened only on the ports of DNS, HTTP and SMTP.
- **Fix:** a slot opens a listener for each `connect`, and an agent redirects every TCP port. The first bytes select the protocol. [The journal](../sinkhole.md) has the options.
- **Left:** a connection to a port on which the slot itself listens, such as 22, reaches that server. A client that verifies certificates shows its server name and no URL.
- **Test:** `TestSlotAttemptsAreShownWithTheirSession`, `TestHostAttemptsAreReported`, `TestForwardingNeedsNoSlotAndSurvivesAHandoff`.
