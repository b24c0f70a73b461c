# header-check: the header check rejected three kinds of correct segment

State: fixed

Found by repeating `test/packet` at a load average of 80 to 130. Each case failed once, the first two in 12 runs and the third in 26, and was a mistake of the check.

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

## A retransmission during a takeover

- **How it showed:** `TestSegmentsContinueAcrossADrainAndAKill/ebpf/IPv4` failed with "anomaly in IP ID".
- **Cause:** the check allowed a new IP ID only in a successor's window probe. The client retransmits about when the takeover happens,
  and if that reaches the restored socket first, the successor starts with its ACK.
- **Fix:** without such a probe, the first ACK of input after the kill is the successor's start. Exactly two starts are still required.
- **Test:** a temporary delay of 2.2 s before `EndRepair` made the former check fail at that segment with both gates. This one accepts it.
- **Limit:** with that delay, the IPv6 case then failed at a duplicate ACK with a new flow label. The likely cause is that Linux changes the label
  when a retransmission timeout repeats data that it has. No run without the delay showed that.
