# paused-handshake: a connection without a login waited for its paused proxy

State: fixed, unless the proxy also has a session without a standby

- **Found by:** a model. During one pause of 40 s, an SSH and a MySQL client timed out before their logins, after 15 and 25 s. All logged-in sessions continued.
- **Cause:** the paused proxy's kernel still accepts connections until the switch avoids it, and nothing reset a connection without a standby before `eviction_timeout`.
- **Fix:** a probe's reply says whether all sessions have a standby. If so, a sixth of `eviction_timeout`, and at least 5 s, ends the proxy's flows. The silence of another proxy of the cell defers that, and its loss cancels it, since it may be the standby.
- **A failed version** let that silence cancel it too. In the first overloaded run, the standby missed its probes for 200 ms while it adopted 172 sessions, and 37 handshakes timed out.
- **Rejected:** a list of the flows in each reply, and SYNs that wait for the process, which would pass a SYN flood through user space.
- **Cost:** a pause of 5 to 30 s resets what it only delayed: handshakes, a session in a phase without a checkpoint, and one that lost its standby in the last second.
- **Tests:** `TestHandshakeOnAPausedProxyIsResetBeforeItsEviction`, `TestPausedProxyIsEvictedEarlyOnlyIfItsSessionsCanMove`.
