# peak-2: the share of handoffs within 20 ms left out the wait of the reply

State: fixed

Found by a model that ran the peak on separate machines, at 5e986ed4.

- **Symptom:** the metric gave 97.5% where clients saw 68.4%, so the shipped alert stayed silent. The console's figure had the same fault.
- **Cause:** both stopped at the commit. The reply then still waits for the log, the standby and the visit's owners.
- **Fix:** the stall adds the time from when the full machine's first output is ready until the socket has it. The proxy logs that for the index. The machine's own time after the commit is left out, since a slow command is no sign of a handoff.
- **Cost:** one small record for each handoff. A handoff counts as fast only at its first reply or its session's end. The host's scan before that reply is not in the figure, and earlier logs keep theirs.
- **Test:** `TestStallOfAHandoffIncludesTheWaitOfItsReply`, `TestHandoffQualityIsCountedOnce`.
