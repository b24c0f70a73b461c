# header-check: the header check rejected two kinds of correct segment

State: fixed

Found by repeating `test/packet` at a load average of 130. Each case failed once in 12 runs, and was a mistake of `checkHeaders`.

## The ACK of a closed socket

- **How it showed:** `TestEarlyAcksAreDetectedWithoutGate` failed with "anomaly in IP ID".
- **Cause:** if the server has closed its socket before the client's FIN arrives, Linux acknowledges that with the IP ID 0.
  The fix of [overtaken-ack](overtaken-ack.md) then moved this last segment to the start of the session.
- **Fix:** a segment is never moved before one with a smaller ACK number.
- **Test:** `TestAckOfAClosedSocketStaysLast`.

## A retransmission after a slow sync

- **How it showed:** `TestPacketSplice/nfqueue/IPv4` failed with "anomaly in sequence analysis".
- **Cause:** a spliced reply waits for the log. After 200 ms the agent's kernel retransmits it, as it would on any stalled path.
- **Fix:** the check accepts a repeated segment only if the trace shows that the original took 100 ms longer than the fastest segment.
  Every other retransmission, gap or overlap still fails, and all other invariants apply to the repeated segment.
- **Test:** `TestOnlyADelayedSegmentMayBeRetransmitted`. With a capture node paused for 215 to 800 ms, 10 of 10 sessions failed the former check, and none fails this one.
