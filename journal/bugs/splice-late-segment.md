# splice-late-segment: input at the start of a packet splice ended the session

State: fixed

Found by CI: `TestPacketSplice/nfqueue/eligibility/concurrent_input` got a reset. With input at a random time around the splice, 2 of 8,175 sessions
ended with `packet splice: the connection is not quiescent`, one with each gate.

**Cause.** `Join` marks the attacker's socket, checks that it is empty, and detaches the leg, which cannot be undone. A segment that had passed
the input chain before the mark could reach the socket after that check. A second check then found it, and could only end the session.

**Fix.** The splice starts at the sequence numbers of the first check. A later segment counts as lost: its ACK is diverted and dropped,
so the attacker retransmits it, and the splice logs and forwards it. That ACK also serves as the header template,
since a socket that has received a FIN sends no window probe. A duplicate ACK is no longer taken for the probe.

**Rejected, by reasoning.** A socket filter runs before the kernel locks the socket, so it would only shorten the race.

**Cost.** One retransmission in such a session, after about 200 ms.

**Test.** `TestSegmentThatReachesADivertedSocketIsForwarded` holds data or a FIN behind the input chain until the leg is detached. Both cases fail without the fix.
With it, none of 53,736 sessions of the same load failed, and a temporary probe showed the race in two of them.
