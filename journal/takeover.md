# Sessions that survive their proxy

Superseded by [the takeover of busy sessions](busy-takeover.md).

## Problem

A dead proxy reset about 2,000 attackers in the same second, and a drain waited for the last idle one. A session's state is
a TCP socket, cipher state, a parser, the state machine, a transcript, leases and a log position. The hazard is a successor
that starts from old state: it would run an input twice, or encrypt different bytes under a nonce that was already used.

## Options for a crash

| Option | Assessment |
|---|---|
| Pessimistic: make a checkpoint durable before each reply | Not built. It covers busy sessions, but adds a second sync to every exchange. |
| Optimistic: replay the log from a checkpoint | Not built. Padding, record boundaries, votes and timers would all have to be deterministic or logged. |
| **Checkpoints of idle sessions, checked against the log** | Chosen. No reply waits, and most sessions are idle at any moment. Busy ones are reset. |

The first two were rejected by reasoning, not by measurement.

Input is durable before it is acknowledged or answered. Output without input, such as a background job's, waits for one
empty record if it is the first after a checkpoint. So if the capture nodes have no record after a checkpoint, the attacker
has seen nothing after it. The backup asks them, and needs no timely word from the owner.
`TestOutdatedCheckpointIsNotResumed` runs a build that never sends that word.

A drain uses the same checkpoint, but freezes the session first, and so can include queues, followers and open exchanges.

## State

Sockets use `TCP_REPAIR`. `crypto/tls` cannot export its state, so our own record layer continues after its handshake, for
AEAD suites. Everything else is copied by one reflective codec. Handwritten codecs would miss the next field that somebody
adds; this one refuses a function, channel or unregistered type, and a type whose layout differs between builds.

## Fencing

The commit point is a compare-and-swap of the flow's conntrack mark on its switch, which holds the owner and its epoch.
An owner whose transfer timed out claims the same epoch for itself, and the switch's answer says who won. The epoch is also
in [every link frame](reattachment.md) and every record.

## Measurements

Single runs on a shared 32-core AMD EPYC VM, at load averages of 35 to 175.

| Case | Result |
|---|---|
| Twelve idle stock clients, until each has two replies | Kill: 0.43 to 0.66 s. Lost machine: 1.9 to 2.3 s. Pause: `eviction_timeout` plus 0.7 s. |
| Kill with 2,000 idle SMTP sessions, half on slots | All continue; the last reply came after 1.8 s, and after 1.1 s with claims in groups of 64. |
| Drain of 2,000 sessions, 100 with five exchanges a second; three runs | 2.9 to 4.6 s, none lost. A busy session's longest exchange: p50 12 to 23 ms (7 to 12 without a drain), p99 215 to 224 ms. |
| Share of the proxies' CPU time, at 0.3 cores each | 20% at first. 13% with block copies in the codec and a stream instead of calls. 12% with sweeps every 40 ms instead of 20. |

At the whole peak on VMs with 224 cores, the takeover after a kill took 0.4 s, with no violation. Of 46 sampled sessions
on that proxy, 10 failed; those listed in the report had not logged in.

The goals were 99% of logged-in sessions, 1 s after a kill, 50 ms for a drain and 10% of CPU time. The last two are missed, and the first two are not shown.
A segment that arrives during a move is dropped, and the drain's p99 matches the client's retransmission timeout.

## What went wrong

- The former owner's FIN was dropped in the forward chain, but conntrack had already seen it and ended the entry, with the
  new owner's mark. A set now drops it earlier.
- A Linux client changes its IPv6 flow label after a timeout, which can move the flow to a switch that never saw the claim.
  Such a switch now asks the proxies.
- A former owner's closed socket waited for the ACK of its fenced FIN. It kept the tuple, so the session could neither return
  nor be reset there. Checkpointed sockets now have a linger time of 0, and a returning proxy destroys such orphans.
- Closing a netfilter socket waits for an RCU grace period, which made each claim slow.
- A limit of 2 s for a whole takeover reset every session on a loaded machine. The switch now waits 20 s while the backup answers.

## What remains

- Sessions that are in an exchange, upload or handoff at a crash. They need one of the first two options.
- Forwarding the segments that arrive during a move.
- The successor's first segment is a window probe with a new IP ID or flow label and no timestamp echo. TTL, timestamps and
  content continue (`TestSegmentsContinueAcrossADrainAndAKill`).
- The successor does not wait for the repair of log copies that were lost with the machine.
- If the agent of a slot is silent during a takeover, the session closes after about 3 s, not after the grace period.
- The simulator does not model moves; only lab tests and the checker cover them.
