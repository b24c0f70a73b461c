# Slots that outlive a link

## Problem

A lease ended with its TCP connection, 2 s after a silent agent or 5 s after a silent proxy. The session was then replayed
on another slot, which has none of its background jobs or clock values, or it closed. Takeover needs the same slot from
another proxy. And a hung decoy was told from a slow command by running that command elsewhere, which replaced healthy
machines.

## Where messages are kept

| Option | Assessment |
|---|---|
| Longer timeouts | Not built. It does nothing for a reset or another proxy, and TCP's backoff prolongs a partition. |
| A resumable byte stream under the multiplexer | Not built. One leg cannot move to another proxy. |
| Resumable legs on each hop | Not built. The agent would keep every upload, and could never leave the data path. |
| **Numbered frames, kept only at the two ends** | Chosen. Every recovery is "send all that the peer has not reported as read", and duplicates are dropped. |

The read count rides in each frame's header, so it replaced the credit frames. Because a frame may take any path, the
[shortcut](decoy-path.md) past a local agent needed no ordering rule of its own, except for claims: a flag in the frames
that follow one keeps an input from overtaking it. The cost is a copy of each message and 12 more header bytes. The
benchmark in that entry shows no loss.

A takeover is a resume with a higher epoch, which is in every header. Fencing only the old connection would not do: an
old owner's input can be on its way from agent to host on the other lane, under a number that the new owner reuses.

A refused dial means that the process is gone, so a crash is still detected at once. Cheap and speculative leases fail
after 2 s, since a replay restores them. The price is paid by a full machine that loses power: its sessions stall for
the grace period, where they stalled for 2 s.

## Claims

An acknowledgement from the agent alone is one local hop faster, but commits sessions to a paused host. So the host
answers. At first it did so after raising the slot's priority, and acknowledgements took 10 to 40 ms on a saturated VM.
Its socket reader now answers at once if the slot has run an input. That change was not timed by itself.

## Hung decoys

The host probes the decoy, which costs no network traffic. An emulator without a probe computes its reply inside `Write`,
so a `Write` that blocks while output is being read is a hang. That rule was wrong for the shell, whose `Write` waits for
a program that ignores its stdin; its probe takes the session's mutex. A stopped database server in a live sandbox and a
hung third-party server are no longer detected.

## What went wrong

- The context of `Handler.Open` changed from the incarnation to the leg. The host tied slots to it, so for one commit
  retained slots were destroyed with their first session. The fault tests have no `return_ttl`, and passed.
- With a fixed grace period, the tests that kill a proxy in each state took 127 to 299 s. It became a setting.
- Clients took the first byte of a TLS alert for the local socket's reply.
- The preference for a local decoy sent a session back to the emulator on which it had hung, until it closed. The pool now
  remembers a session's failures.

## Evidence

`TestSlotsSurviveOutagesAndRunEachInputOnce` runs `ssh`, `psql` and `mariadb` through five kinds of outage. On cf83a1b
the SSH session is closed in the first, a pause of the proxy for 7 s.
