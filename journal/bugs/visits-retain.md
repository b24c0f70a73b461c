# visits-retain: a published slot is destroyed because its retention was lost

State: fixed

Found by the test of protocols-4, which failed in 2 of 10 runs: the visit was refused 3 ms after its copy.

**Cause.** For an external host, the agent ended the lease before it applied a `Retain` that came just before the close. By reading, the
same request is lost if the link fails at that moment, and the proxy had then discarded its transcript.

**Fix.** The agent applies it first. A proxy keeps a closed session's transcript until the agent has confirmed the slot, and otherwise copies it again.

**Cost.** One call at the end of a cheap session that has written. Its `close` record can wait 50 s for a failed agent.
The refusal of a visit whose slot is destroyed comes 2 s later, in case its writer is about to rejoin a restarted owner.

**Tests.** `TestRetainPrecedesTheEndOfALeaseThatIsClosedAtOnce`, `TestClosedSessionReplacesASlotThatItsAgentNeverConfirms`.
