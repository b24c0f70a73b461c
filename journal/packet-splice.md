# The packet splice

## Problem

A packet splice rewrites sequence numbers after a handoff. But a leg is framed messages
inside TLS, so there was no TCP stream of the server's bytes to splice to.

## Choices

**The agent is the far end.** Splicing to the decoy's own socket would need a
forwarding exception in the containment rules, and would let a kernel that the
attacker controls write headers. Instead the leg drops TLS and framing in place, and
the agent runs the protocol's adapter on it. The agent refuses if output is under
way, and the attacker's packets wait in the kernel meanwhile, so a failed attempt
loses nothing.

**Forwarding in the process.** Both directions must be logged and replies must wait
for the log, so every segment reaches the process anyway. NFQUEUE and raw sockets
need no root and stop with the proxy. An eBPF rewriter was not built.

**The sockets stay open.** A socket mark diverts their packets, so a splice changes
no firewall rule, and the tuples stay reserved.

**A window probe is the header template.** No socket option gives the peer's last
timestamp or the next IP ID. `TCP_REPAIR_OFF` makes the kernel send a probe that has
everything, and the diversion catches it. It uses up one IP ID, as a lost ACK would.

**The first version of a byte wins.** Otherwise an attacker could log one content
and deliver another in an overlapping retransmission.

## Comparison

Proxy CPU time of the packet splice relative to the stream splice, both with the
eBPF gate. These are medians of three runs; [the gate's entry](ack-gate.md#cost) has the hardware.

| Traffic | Load average 33-78 | Load average 200+ |
|---|---|---|
| 800 Modbus exchanges/s over 50 sessions with Zipf rates | 1.3 | 1.2 |
| SMTP uploads of 4 MiB | 2.1 | 1.7 |
| Pipelined Modbus reads | 2.4 | 1.4 |

The likely cause, not profiled, is one system call per 1,448 bytes, where a socket
takes 64 KiB at once.

The SMTP and Modbus scripts of `workloads/peak.yaml` ran once in each mode (scale
0.06, 50 s, no pacing). Neither run had a promise violation or a flagged session, and
the proxies used 79 CPU seconds with the stream splice and 78 with the packet splice.
Only 24 of 6,600 sessions escalated, and about half of those were spliced. The
machine's load differed too much to compare delays. Six runs at scale 0.3 overloaded
it in both modes and are invalid.

Use the stream splice. It is cheaper, keeps failover and encryption between nodes,
and serves every protocol. The packet splice is for a deployment that needs one TCP
control loop between the attacker and the agent.

## Failure

The first spliced SMTP session hung after `DATA`: the agent's new adapter was still
waiting for a greeting that the proxy had sent long before. The agent now ends that
exchange with an empty message.

## Rules in detail

What the splice rewrites:

| Field | Towards the attacker |
|---|---|
| SEQ, ACK, SACK blocks | Shifted by the difference between the two connections |
| Timestamps, TTL, traffic class, IP ID, flow label | Continue the proxy's values |
| Window | Rescaled; at most 1 MiB or its earlier size |
| Payload | Split to the attacker's MSS |
| Other options, urgent and ECN flags | Removed |

Input is logged before it is forwarded, and a reply waits until it and that input are durable. A retransmission is overwritten
with the logged bytes. `sessions show` prints `packet splice started` and then both directions, unparsed.

A splice also waits until SMTP is not inside `DATA` or `AUTH`, and the attacker has acknowledged all output.
