# recovery-5: a renamed or bridged decoy interface lets packets leave

State: fixed

Found by an independent tester (a model), as recovery-5, with frames from a QEMU guest. The removal of each single guard held.

**Cause.** The nftables and routing rules matched the interface's name, and only nftables stopped a bridge.

**First fix.** The agent puts each interface in a link group, and the rules drop all from a member that lacks the prefix. The ingress filter,
which belongs to the device, drops every frame for another station except broadcast ARP. The tester's script now passes.

**What that left.** If the interface is bridged or renamed, the agent is stopped, and the ruleset is flushed too, a machine that forwards IP routes the decoy's packets.
Classic BPF can neither see a master device nor mark a packet. `act_skbedit` could mark it for a routing rule, but the test kernel lacks it.
An eBPF filter could too, if the agent had `CAP_BPF`.

**Fix.** The links end in a namespace without an uplink ([containment](../containment.md#the-decoy-namespace)). The link group, the ingress filter, the ARP table and the rules ahead of the `local` table are gone.

**Cost.** A frame for another station's MAC address gets no event. A tap is in the machine's namespace during its `reset_command`, where only its down state and the tables hold it.

**Test.** `TestNoChangeOpensARouteWhileTheAgentIsStopped`, `TestPacketsLeaveWithoutContainment`, `TestLentTapIsDownAndKeepsItsAddressAcrossACrash`.
