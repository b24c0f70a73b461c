# Sessions whose decoy host stops answering

## Problem

A paused or partitioned full host or agent stalled its sessions for 32 s, and a cheap host for 2.6 s. A proxy knows within 30 ms that
a host is silent, but could not act on that: failing a primary closes each session whose replay is impossible, diverges or finds no slot.

## Options

| Option | Assessment |
|---|---|
| A shorter grace period | Not built. It closes sessions that survive a pause. |
| Fail replayable sessions early | Not built. A divergence or a lack of slots still closes them. |
| A standing follower for each full session | Not built. It doubles the slots, and runs each command twice. |
| **Replay while the primary stays, and switch once that is verified** | Chosen. A wrong suspicion costs one slot for the time of a replay. |

[An earlier standby](hung-primaries.md) was removed because it replaced healthy machines that ran slow commands. Here the evidence is
the host's silence to a probe, and the session must pass the same test of determinism as after a crash.

[journal-9](bugs/journal-9.md) had two objections. A pause would ask for a second slot for all sessions at once: only those that wait for
a reply are replayed, and only into free slots. The unanswered input runs on two machines: that remains, but the old slot is no longer the
visit's, so nothing of it is answered or saved. The end of a grace period had the same effect.

## Measurements

One run each of 144 SSH sessions through a fault of 8 s, on a shared 32-core AMD EPYC VM at load averages of 100 to 115. Every session
survived. The figures are the longest stall of a session on the faulty node.

| Fault | Before | After |
|---|---|---|
| Full host, paused | the whole fault | 2.1 s |
| Agent, paused | the whole fault | 1.7 s |
| Cheap host, paused or cut off | 2.3 s | 1.1 s |

Detection takes 0.35 s of that. The rest is the replay, here of about 200 commands. Idle sessions stalled for 0.25 s at most.

Later runs at load averages near 40 gave 1.14 s for a full host that was cut off for 36 s, 1.2 s for a partitioned agent, and 0.72 s for a paused cheap host.
Sessions on healthy nodes stalled for at most 0.16 s.

## What went wrong

- A probe ended with its link's outage, after 2 s, and the host then no longer counted as silent. A probe now reports whether it was answered.
- A proxy that is cut off from the slot may also be cut off from the visit's owners, and so miss that another connection has used the slot.
  Its failover would then be refused, and close a session that survives the partition. The switch now waits for fresh views of a majority.
- With the progress rule, a stalled replacement got a competitor, and the simulator found sessions with three slots. There is now one replacement at a time.

## What remains

The stall grows with the transcript: 2,000 commands on a full machine take about 7 s.

## Sessions on healthy hosts

An agent also owns visits. While one was paused, writes of healthy cheap sessions stalled for up to 1.15 s: 500 ms until a member joined the
third owner, or 1 s until it gave up a segment's holder. A shorter timeout for segments would repeat writes whenever a disk is slow. A slow write now asks
the owners for views, which need no sync, and changes its holder if one is 80 ms late. The longest stall of a healthy session fell to 0.16 s (one run, at a load average of 43).
A login still waits until an owner counts as silent, so that time fell from 500 to 200 ms.

## Rules in detail

A primary fails if its process dies, its link stays down, or its host finds it hung. A replacement in the
same tier then replays the transcript, and cancels the read-only PostgreSQL statements that the attacker canceled.

If its host stays [suspect](../docs/decoys.md#suspect-hosts) for `failover_timeout`, each session that waits for it is replayed while the primary stays.
The primary fails only once that replay is verified, so a wrong suspicion or a divergence ends no session. A slot is replaced only by a free one,
and only while the visit's owners confirm that no other connection uses it. The old slot may still run the unanswered input, but can neither answer nor be saved.
If the replay prints another time than the attacker saw, such as a file's, the session waits for its slot.

An external host has no watchdog. After 3 s without any reply to a command, one other decoy replays the session: on the cheap tier if it has only read,
and otherwise if a machine is free and all of its commands are deterministic. If that
answers and the primary stays silent for another second, the primary is hung.

A replay is no backup of a full machine, because a background job or a stored clock value is in no reply. A lost slot is
therefore replayed only if no other connection used it and `internal/protocol/shell/determinism` knows every command: file utilities and
plain SQL that store no volatile value, SMTP, Modbus, and S7comm except for setting the clock. No two channels may have been writing the
same file at once, and no open PostgreSQL transaction may have shown its time. Otherwise the session closes, as on a crashed server.

It also closes if no replay matches within a minute, after five decoys in a row fail (those that fail together count once), or if none accepts it within 10 s of its start.
