# paused-handshake: a connection without a login waits for its paused proxy

State: open

- **Found by:** a model. During one pause of 40 s, an SSH and a MySQL client timed out before their logins, after 15 and 25 s. All logged-in sessions continued.
- **Cause:** the paused proxy's kernel still accepts connections until the switch avoids it, and nothing resets a connection that has no standby. [The commit protocol](../commit-protocol.md) lists this too.
- **Extent:** 3 to 6 of 60 connections that began during a pause of 3 s, with three proxies. They succeeded at its end.
- **Not built:**
  - The switch resets the unclaimed flows after a takeover. It cannot tell them from logged-in sessions without a standby, which survive a pause today.
    A list of those in each probe reply would do. But a reset also fails the connections that a shorter pause only delays.
  - Each SYN waits for the process, as with the NFQUEUE gate. A SYN flood would then pass through user space.
  - SYNs wait only while a heartbeat of the process is overdue. That shortens the window from about 450 to 100 ms, and helps no handshake that has begun.
- **Test:** none.
