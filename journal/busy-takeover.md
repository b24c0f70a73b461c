# Takeover of busy sessions

This replaces the idle checkpoints of [the first design](takeover.md). [The commit protocol](commit-protocol.md) covers the standby's side.

## Problem

On 8d213c5, 24 of 40 SSH sessions survived their proxy's kill, among them 5 of 34 busy ones over three kinds of fault. A checkpoint needed a session
with no write, commit or key exchange under way, and any later record made it useless. It cost 12% of the proxies' CPU time all the same.

## A consistent state at any commit

| Option | Assessment |
|---|---|
| Adapters as state machines without I/O | Not built. It means rewriting seven adapters, and `crypto/tls` would still keep its handshake on a stack. |
| Replay from a checkpoint | Not built. Every timer, draw and read boundary would have to be logged. |
| **Writes go to a queue, and the reader reports when it is parked** | Chosen. An adapter's `Write` no longer blocks, so a session is at rest within microseconds. The goroutine that brings it to rest takes the checkpoint. |

Three waits inside `Read` became parking points: SMTP's for a reply, and SSH's for the work limiter and for its window. The rekey keeps its packet, and a
successor handles that again. Any other long wait costs only the checkpoint: after 1 to 2 s, an empty commit lets the effects pass.

The socket is read once, at the accept. A checkpoint derives sequence numbers from byte counts, and has the unacknowledged output from user space.

## Which inputs wait

Withholding every input would double the commits of the cheap tier. An emulator that is ahead of the checkpoint is replayed instead. Its writes do wait:
the successor skips as many deltas as the lost proxy has appended, which is right only if both divide the input in the same way.
A handoff's `MarkDirty` waits too, so that a successor without the handoff can remove the slot.

## Records that are not durable yet

| Option | Assessment |
|---|---|
| Commit after the sync | Used for uploads and drains. For commands it adds a round trip to each reply, and a sync before each input of a full machine. |
| Carry the records, and repeat them under the old epoch | Not built. The index would count a command twice. |
| **Carry the records, and repeat them under the new epoch** | Chosen. Readers already void and retract. |

At first every idle session repeated its last exchange, and `TestSegmentsContinueAcrossADrainAndAKill` saw an ACK before the sync of the repetition. Now each
batch to a standby says how far the owner's log is durable, and readers count an original as a copy of its repetition.

## Output that the client may lack

The successor cannot know which bytes have arrived.

- As unsent data, they make the kernel reject the client's ACKs, and with them its commands, until they are written. Beyond the congestion window, that never ends.
- Written in repair mode, they count as retransmitted, so their ACK is timed by its timestamp echo. By the kernel's source, an idle minute would become the round-trip time.
- **Chosen:** write them against a zero window, and push them in repair mode, which marks them as sent just now. A raw socket repeats them if the window probe shows their loss, since the kernel would wait for a second.

Restored sockets had also sent segments of 524 bytes, since `TCP_REPAIR_OPTIONS` comes after the connect.

## Schema

CBOR and protobuf need exported fields and trees. The state is dozens of structs with unexported fields, shared pointers and cycles, so each would need a second,
handwritten form, which misses the next added field. On 12 exported structs of 34 fields, fxamacker/cbor 2.10 took 6.8 to 8.9 µs and our codec 1.6 to 1.7 µs (busy 32-core AMD EPYC VM).
The codec therefore stays, and a reader resolves the writer's schema by name, as in Avro. A type that has both lost and gained a field is refused unless a tag explains it.
Nothing detects a changed meaning; that needs a new `stateVersion`.

## The second sync

An input no longer starts a flush: its reply does, or its held ACK after 2 ms. `peak.yaml --scale 0.05 --warmup 25s --duration 20s --pacing=false`, alternately on 8 cores of a busy VM, with only that change on the cheap tier:

| | Before | After |
|---|---|---|
| Added delay at p50, ms | 5.10, 2.23 | 1.66, 1.85 |
| The same at p99, ms | 33.4, 11.4 | 17.3, 7.9 |
| CPU seconds of capture nodes | 15.7, 15.9 | 13.1, 13.9 |

Hiding the sync inside the paced delay was not built. A full machine's reply cannot hide it, so the emulator would be faster than a slot by one sync, about 1 ms,
and [a bias of 0.3 ms](pacing.md) has told the tiers apart. Adding the sync to the drawn latency restores the present delay. This is reasoned, not measured.

## Cost

Shares of the proxies' CPU profile under `peak.yaml --pacing=false`, with two proxies, on 8 cores of a busy VM, from single runs. The goal is 15%.

| Build | Scale | Checkpoints | All, with the standby's side |
|---|---|---|---|
| First | 0.1 | 12.5% | 23% |
| Without followers, constants and paced inputs | 0.05 | 7.8% | 19% |
| With `standby`'s cheaper transport, after the other savings in the proxy | 0.1 | 6.9% | 22% |

A proxy made about 10,000 commits for 5,900 inputs. A quarter of them only acknowledged a piece of an upload, so a slow upload's ACK now waits 16 ms instead of 2.
A state had 4 kB, of which followers were a third. Half of the rest of the cost is system calls and wakeups, which batching shares only at higher rates.

## What went wrong

- After a takeover, the emulator that was ahead was replaced by any other. Only the winner of a vote reproduces its reply, so the replay now starts on the same decoy.
- The eBPF gate lowers the ACK of a data segment and passes it. A restored socket must drop its output until its records are durable, and cannot hold it.
- An exchange kept its input for pacing, so each SFTP write travelled twice.

## What remains

- A session without a checkpoint is reset: in a TLS handshake, inside a compressed MySQL packet, or packet-spliced. [CBC suites and half-closes](takeover-goals.md) were added later.
- A segment that reaches the former owner during a drain is lost, so the drain's p99 is still the client's retransmission timeout, 217 ms.
- A trigger that went to a target just before the fault runs again on another slot. The first slot is discarded, but its connections to the sinkhole are logged.
- A vote's reply can wait for new voters, and a speculative follower is replayed again.
