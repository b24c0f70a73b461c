# analysis-9: pcapng merged sessions with the same source port

State: fixed

Found by an independent tester (a model), as analysis-9. tshark took later sessions for retransmissions.

- **Cause:** Every connection started at sequence number 0.
- **Fix:** Initial sequence numbers derive from the session's identifier.
- **Cost:** None.
- **Test:** `TestSessionsWithTheSamePortsHaveDistinctSequenceNumbers`.
