# Steering flows to proxies

## Problem

Flows to a whole address range must be spread over proxies with both addresses intact, stay on their proxy through every
table change, and avoid a dead proxy within a second. A proxy that is only busy must keep its sessions: each wrong
eviction resets about 2,000 of them.

Our figures are from a 32-core AMD EPYC VM with veth links, shared with other jobs (load average 45 to 100).

## Datapath

Earlier prototypes measured, on one core with 1,500-byte packets: Open vSwitch in user space 0.8 Gbps, nftables 1.3 to
1.7, tc eBPF 3.2 to 3.7. eBPF is fastest but cannot be loaded without root, and the lab has to run rootless, so the switch
uses nftables. By those figures the 3 Gbps peak needs two or three cores or two switches. We did not repeat the per-core
measurement on the product. Its round trip of 4,000 bytes through switch, tunnel and TPROXY takes 88 to 89 µs.

An established packet passes one set lookup. Only a flow's first packet walks the service list, so that is a plain list of
rules. Every change rebuilds all rules in one transaction (10 to 11 ms with routes), which leaves no incremental path to get
wrong. Fifty rebuilds under two busy flows lose neither. Marks derive from the proxy's address, so a restarted switch
understands existing conntrack entries without stored state.

Buckets are assigned by weighted rendezvous hashing with a quota. The quota costs a little stability:

| Proxies | Buckets each | Buckets moved between survivors when one dies, of 2,048 |
|---|---|---|
| 3 | 682 to 683 | 6 |
| 10 | 203 to 205 | 23 |
| 100 | 16 to 21 | 35 |

## Dead or busy

One timeout cannot serve both goals, so there are two decisions. After 400 ms of silence a proxy gets no new flows, which is
harmless if wrong. Its open flows are given up only on proof (its kernel refuses the probe connection) or after 30 s.
Silence is counted in the switch's own ticks, so a switch that was paused does not evict everybody when it wakes. If all
proxies are silent, they all keep getting flows.

From the fault until `flows` shows the new rules, including that command's start-up: SIGKILL 244, 246 and 257 ms;
SIGSTOP 514, 522 and 523 ms (means of 10).

Those figures are from the first probes, TLS calls from every switch to every proxy. They proved only that a process was
up, and with 100 of each they would cost a node 1,000 calls a second. A probe is now a UDP datagram through the tunnel and
the proxy's rules. Three switches monitor each proxy, each switch probes one more in rotation, and a monitor that sees a
change makes the others probe at once. A simulation of 100 by 100 needs at most 40 probes a second on any node.

An ICMP echo beside an unanswered probe separates a paused process, whose kernel replies, from a lost machine. That one
is dead after 1.2 s, unless no other proxy answers either. The price: a longer partition ends the sessions that cannot be
[taken over](takeover.md). A client that only reads got its reset 155 to 187 ms after a kill, and 1.49 s after the loss
of the machine. The switch does not know the sequence numbers, so it sends a SYN-ACK and resets the challenge ACK.

The controllers' membership only breaks ties. It is stale while they are down, and a proxy that restarts then must still get
flows.

## Several switches

The switch lets only tracked replies out, so a reply must return the way the request came. `tcp_fwmark_accept` would do that
without conntrack, but it fixes the switch at the SYN, and the flow would die with that switch. Instead the proxy stores the
sender of each packet in the flow's conntrack mark. That costs a second route lookup per reply, so the rules exist only
when there is more than one switch.

## What went wrong

- The first version carried nothing. VXLAN routes the outer packet with the inner packet's mark, which led back into the
  tunnel; the only sign was the device's collision counter. A routing rule for the tunnel port now comes first.
- The same dump showed one UDP conntrack entry per inner flow, because VXLAN varies its source port. Tunnel packets now
  bypass conntrack.
- A default-deny forward chain is not enough for containment. A packet from inside, addressed to the switch with a forged
  outside source, makes the switch itself send a reset out. Removing the source check makes the test see that reset.
- The test that a proxy refuses foreign tunnel packets passed with the rule removed: `br_netfilter` had dropped the packet
  on the test's bridge. It was found only by running the test against a broken build.
- `nft list ruleset` prints the marks in anonymous sets with their bytes swapped. The kernel's values are right, but do not
  save and restore this table with `nft`.

Not measured: real NICs, 20,000 flows, and tunnels over IPv6.
