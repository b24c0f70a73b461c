# journal-18: a second silent capture machine prevents a takeover

State: fixed

- **Cause:** the backup read the capture log to learn whether its checkpoint was current. A batch can be on any two machines, so it needed all but one.
- **Fix:** [the standby acknowledges each commit](../commit-protocol.md), and so has the current state without the log. It needs a majority of up to five
  arbiters, which the owner selects among those that answer.
- **Test:** `TestTakeoverNeedsOnlyTwoCaptureMachines`, `TestSessionsOutliveTheirOwnerAndTwoCaptureNodes`.
