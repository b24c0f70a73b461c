# takeover-12: a packet-spliced session never gets the server's FIN

State: fixed

Found by an independent tester (a model), as takeover-12. Replies that travelled with the FIN were lost too.

**Cause.** A checkpoint makes the gate drop FIN and RST, and only a close undid that. The splice tests had one proxy, and so no checkpoints.

**Fix.** `Detach` undoes it too.

**Cost.** None.

**Test.** `TestSplicedSessionWithACheckpointGetsItsFIN`.
