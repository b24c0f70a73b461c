# commits-6: a moved session with a closed window stalled when its client read again

State: fixed

A tester (a model) drained the proxy of Telnet clients that had stopped reading. Their output continued 4 to 15 s after they resumed.

**Cause.** A restored socket counts all unacknowledged output as sent. It therefore backs off its retransmission timer against a closed window, and ignores the window's reopening.

**Fix.** Until that output is acknowledged, the gate reads the socket's state five times a second, and retransmits once if the window has changed during a backoff.
Restoring the rest as unsent was rejected: the former owner may have sent any part of it after the checkpoint, and the kernel ignores an ACK of bytes that it has not sent.

**Cost.** A stall of up to 0.2 s, and a goroutine for each such socket.

**Test.** `TestMovedSessionContinuesWhenItsWindowOpens`.
