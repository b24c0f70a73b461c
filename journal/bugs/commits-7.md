# commits-7: a stop or kill truncated a session's last reply

State: fixed

A tester (a model) ran `seq 60000; exit` over Telnet with a slow reader, and stopped the proxy. The client got a quarter of the lines, and a reset.

**Cause.** A session ended once the kernel had accepted its output, which can be several MiB. No proxy could continue the closed socket.

**Fix.** A regular close waits, for up to ten minutes, until the socket has sent all output. The session can move until then like any other. A FIN would have waited behind that output anyway, so a short reply's FIN is not delayed by a round trip.
A checkpoint of a closed socket was rejected, since it needs a second kind of adoption. The first version missed Telnet, whose adapter ends a session with an error: that is now a `protocol.EndError`.

**Cost.** A slow reader keeps its lease until then. The FIN after a long reply follows up to 250 ms later.

**Remains.** Output that is in flight at the close is not retransmitted if it is lost and the proxy dies too.

**Test.** `TestLastReplySurvivesItsProxy`.
