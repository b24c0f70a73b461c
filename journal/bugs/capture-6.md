# capture-6: the read that found both copies damaged exited with 0

State: fixed

Found by an independent tester (a model), as capture-6. The loss was reported only seconds later.

- **Cause:** The audit ran after the read.
- **Fix:** If two machines are catching up, the reader has each node audit before it returns. A catch-up also ends with an audit.
- **Cost:** One more request to each node for such reads.
- **Test:** `TestReadThatFindsBothCopiesDamagedReportsTheLoss`.
