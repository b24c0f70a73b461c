# The decoy link and slot leases

## Problem

A quarter of escalations come on the first command. Choosing a machine, leasing a slot and running the command must then fit in 20 ms. At peak the proxies also open over a thousand cheap decoy sessions a second. A proxy that was paused must not reach a slot that has been leased again, and that must not depend on clocks.

## Connections

Figures are from the benchmarks of `internal/pool`: pool, agent and a trivial host in one process, loopback, two cores of a shared AMD EPYC guest with a load average near 100. Each variant is a one-line or two-line build overlay; runs alternated, three each.

| Opening and closing a session | µs |
|---|---|
| Dial and TLS handshake for each | 2,116, 2,212, 2,230 |
| Four connections dialed ahead, none reused | 924, 951, 996 |
| Dialed ahead and reused (chosen) | 194, 210, 211 |

Dialing ahead hides the handshake only while there is spare CPU. Reuse needs an end frame in each direction, which also tells an orderly close from a crash. The proxy needs that to decide between closing the attacker's connection and replacing the primary.

Multiplexing was not built at first ([it replaced this design later](data-path.md)). It needs its own flow control, and a 50 MB replay would share a socket buffer with keystrokes. The price of a connection per session is memory: an idle one holds 33 kB of heap and 26 kB of stack, summed over all three roles. Write buffers are pooled and read buffers are 2 KiB.

An exec reply is four messages: data, EOF, exit status and close.

| Relaying a four-message reply | Writes per exchange | µs |
|---|---|---|
| A write per message | 10.0 | 149, 151, 155 |
| A write per batch (chosen) | 4.0 | 94, 97, 101 |

Four writes is the floor for two hops, and a one-message reply takes the same time. The agent sees where a batch ends from its read buffer. An emulator cannot say, so the host flushes at the end of an exchange and otherwise from a new goroutine, which usually runs after the reader has drained what was ready. A timer would have delayed every echo.

## Leases

Leases in etcd were rejected because handoffs must work with every controller down. Fencing tokens checked by the decoy were rejected because the decoy is untrusted, or is an unmodified sshd. Instead the agent relays each session, and a lease is that relay. It costs the second hop, half of the writes above. Fencing is then closing a socket: an early or late timeout can cost a session, but cannot give a slot two owners.

Silence is counted in heartbeat ticks, not with a read deadline. A process that was itself paused would find its deadline expired with the peer's heartbeats still unread.

The pool sends a second request after 100 ms and leaves the first one pending. Canceling it would make the silent agent look idle, and so attract the next session.

## What needed correcting

- The caller was to name the decoys to avoid for a voter. But voters are opened concurrently, and in the first benchmark run only 16% of risky inputs reached three distinct decoys. The pool now tracks each session's decoys from the moment that it chooses them.
- While a decoy applies backpressure, nothing reads the session's socket, so a close goes unnoticed and the slot would leak. The relay sends heartbeats on that socket while it is blocked.
- A slot's release travels on the control connection and could overtake its open. The agent therefore lets an open finish even if the lease has ended, and releases afterwards.
- At 17 handoffs a second, ten minutes of retained slots are 10,200, more than the 6,000 that exist. If only escalations could evict them, speculation would stop after six minutes. Speculative followers may evict idle retained slots too.
