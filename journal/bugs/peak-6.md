# peak-6: the checker once saw the TCP timestamp option appear or disappear

State: fixed, if the diagnosis by reading is right

- **Found by** a model, in one run with 20,000 sessions in which proxies were cut off and lost power. No packets were kept.
- **Cause:** a switch provokes the reset of a lost proxy's flows with a SYN-ACK that has no options. The checker took every SYN-ACK for the start of a connection. A delayed segment of the old proxy, with its timestamp, then contradicted it. Every other segment that the product builds is a reset, or copies the option from the kernel's.
- **Fix:** a SYN-ACK without an MSS option starts no connection in the checker. Later segments are thus still compared with the real handshake, where they had been compared with the challenge.
- **Left:** the challenge has no timestamp, since a switch does not know the proxy's clock. It is sent only to flows that are being reset.
- **Test:** `TestChallengeOfASwitchDoesNotReplaceTheHandshake`.
