# Replays on third-party servers

## Problem

Voters and replacements replay the whole transcript. A bundled emulator gives each lease its own state, but a third-party server may keep a write, as pinning presumes.
A tester saw one confirmed write take effect five times after a failover ([connectors-1](bugs/connectors-1.md)), and up to six times after votes ([10](bugs/connectors-10.md), [11](bugs/connectors-11.md)).
The simulator had not shown it, because none of its decoys is external or shares state between leases.

## Options

| Option | Result |
|---|---|
| No voters once a session has written | Not built. It leaves the other servers clean for a failover, but ends the votes of most sessions: without `read_only`, each generic request is a write. |
| Exclude the written servers when a leg is opened | Not enough. Two voters are opened at once, and a voter can be opened before the first write. |
| Replay on a written server as a last resort | Not built. It is right for a server that keeps sessions apart or has restarted empty, and for idempotent writes. But the proxy cannot tell those from the others, and verification sees the difference only after the damage. |
| **Exclude them, and release a follower whose server another leg has written on** | Chosen. The record is made where an input is sent, so it covers every role. The three scripts pass. |

`TestNoServerGetsAWriteTwice` drives the machine through 500 random schedules of writes, votes, giveaways and failures, on one to five servers that confirm each write with a constant reply.
It is a model of its own, since the simulator's invariants assume that each cheap decoy emits deltas.

A first version tried one handoff when no unwritten server was left. An idle session never asked for a slot again, so it closed if the full machine was away for a moment. It now asks until the failover times out.

## Cost

A session that has written, and finds neither an unwritten server nor a slot within a minute, closes. It used to continue if its writes were harmless to repeat. Its visit's next connection waits for that minute.

## Left

A voter's inputs do not wait for a checkpoint. So after a takeover, a session that had written and had voters, or was failing over, opens no further cheap follower.
That misses a lost proxy that opened the session's first voter or replacement after its last checkpoint: the successor may replay on that server once more.
The fix left to try is to withhold a follower's first write until a checkpoint has it, as `sendInputLocked` does for the primary.
