# journal-41: a SACK block acknowledged bytes that were not logged

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-41: after one lost segment, the next had a SACK and no copy.

**Cause.** The gate held only cumulative ACKs, and no system call reads a socket's out-of-order queue.

**Fix.** Such a segment waits in an NFQUEUE until it is durable as a record of the new type 6. An ingress eBPF program compares each segment
with the socket's `rcv_nxt`, so that ordered input stays in the kernel. Segments that precede the accept are copied, and logged before
the first ACK if they are still out of order. A packet splice logs them before it forwards them.

**Rejected, by reasoning.** A server without SACK is a giveaway. Removing only the blocks leaves a Linux sender waiting for its retransmission timeout.

**Failed attempt.** With the queue after the splice's chain, a queued segment reached a socket that had just been spliced, and the session ended.

**Cost.** A SACK comes one sync later, and those bytes are logged twice. With `ack_gate: nfqueue` or a packet splice, input passes through one more queue.

**Without the table.** The first fix failed open: if another program deleted only the gate's nftables table under the eBPF filter, such segments reached the socket until the proxy restored it.
The ingress program now gives them the packet type multicast, which TCP discards, and the rule that queues them restores the type. The kernel allows that only in the prerouting hook, so the queue has moved there.
That needs `drop_unicast_in_l2_multicast = 0`, the kernel's default,
which the tunnel maintains. Rejected, by reasoning: a watermark for SACK blocks on the egress cannot describe an unlogged segment between two logged ones, and a mark with a blackhole route adds a second removable part.

The moved chain at first kept its name. A proxy then could not start over the table of the other release, since the kernel changes no chain's hook.

**Test.** `TestGate` and `TestPacketSplice` check every SACK block against the log. Without the fix, eight of their cases failed.
`TestGate/*/lost_segment_without_the_table` deletes the table under a paused proxy.
