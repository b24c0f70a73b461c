# commits-3: attempts at a packet splice left SMTP sessions with TLS without a checkpoint

State: fixed

With `packet_splice`, a tester (a model) saw up to 7 of 48 such sessions reset at a kill.

**Cause.** Each attempt withdrew the standby's checkpoint before it checked that the adapter had consumed all received bytes. With TLS, or an incomplete line, that check always fails.

**Fix.** The counts are compared first. The attempts continue, and cost a timer and a comparison.

**Test.** `TestSessionThatCannotBeSplicedKeepsItsCheckpoint`.
