# paused-handshake: a connection without a login waits for its paused proxy

State: open

- **Found by:** a model. During one pause of 40 s, an SSH and a MySQL client timed out before their logins, after 15 and 25 s. All logged-in sessions continued.
- **Cause:** the paused proxy's kernel still accepts connections until the switch avoids it, and nothing resets a connection that has no standby. [The commit protocol](../commit-protocol.md) lists this too.
- **Untried:** have the switch reset the flows that no successor has claimed after a takeover.
- **Test:** none.
