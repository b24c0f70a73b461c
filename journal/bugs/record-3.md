# record-3: a half-close truncates slow replies

State: fixed

Found by an independent tester (a model), as record-3. After `shutdown(SHUT_WR)`, a query of 13 s got a FIN and no reply.

**Cause.** The session closed after 10 s without output, although an exchange was open or output waited for the client.

**Fix.** It waits up to 30 minutes in those cases. SSH keeps 10 s for running commands, since sshd ends a connection at its half-close.

**Cost.** A client that has left holds its session until its query ends.

**Test.** `TestHalfCloseWaitsForASlowReplyAndASlowReader`.

After this fix, the script still failed in some runs: the proxy wrote the reply, and the client never received it. The switch's entry had probably expired, and nothing restored it for a closed socket. The fix of [takeover-5](takeover-5.md) now covers those, and the script passes.
