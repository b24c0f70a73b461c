# public-4: the sinkhole refuses all but three ports

State: open

- **Found by:** a model that followed public reports about other honeypots.
- **How it shows:** `wget http://192.0.2.8:8080/a` and `ssh -W 192.0.2.8:587` are refused. The attempt is an `egress` event with its destination, but has no URL or mail.
- **Cause:** the sinkhole listens only on the ports of DNS, HTTP and SMTP.
- **Left to try:** redirect every TCP port to one listener, which tells the protocol from the client's first bytes, or greets a silent client. No attempt was made.
- **Test:** `TestSlotAttemptsAreShownWithTheirSession` expects the refusal of another port.
