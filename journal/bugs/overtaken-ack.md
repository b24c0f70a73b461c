# overtaken-ack: the header check failed now and then on a busy machine

State: fixed

- **Found by:** the project's own review of one failure of `TestEarlyAcksAreDetectedWithoutGate` at a load average of 170. That run's log is lost, so its cause may have been another.
- **How it showed:** at a similar load, 1 of 1,500 echo sessions of that test's lab failed `checkHeaders` with "anomaly in IP ID". An ACK without a payload arrived 41 µs after the reply, which had the next ID.
- **Cause:** `checkHeaders` took the order of arrival for the order of sending. A slow reply can coincide with the timer of a delayed ACK, and veth links do not order the packets of two CPUs. The gate was off, so the headers were the kernel's own.
- **Fix:** a segment without a payload is inserted by its IP ID before consecutive segments are compared. Each invariant and limit stays. A reordered payload, a repeated ID and an ID outside the sequence still fail.
- **Limit:** IPv6 has no ID, so its segments are still compared in the order of arrival. No failure was seen there.
- **Test:** `TestOnlyAnOvertakenAckMayHaveAnEarlierIPID`. The trace of the failed session fails without the fix and passes with it.
