# machines-5: a disconnect during a command cost a visit its files on a real sshd

State: fixed

- **Found by:** an independent tester (a model), as machines-5.
- **How it showed:** the next login found a machine that had been reset.
- **Cause:** the SSH client reported its own close as a failure, and the failover evicted the visit's own slot.
- **Fix:** after a half-close the client reports `io.EOF`, and a replacement never evicts its visit's retained slot.
- **Cost:** none.
- **Test:** `TestHalfCloseDuringACommandIsNoFailure`, `TestFailoverDoesNotEvictItsOwnVisit`.
