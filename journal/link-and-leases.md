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

## Rules in detail

A lease is one session's connection to one decoy. A slot ends with its last lease, unless a visit retains it. A speculative lease can be evicted until its claim is acknowledged.

For each tier, persona and protocol, a proxy uses six agents (more where agents outnumber proxies), and dials others on demand. It prefers, in this order:

1. a decoy with capacity, on a host that answers, and that needs no eviction;
2. another machine than the session's other cheap decoys;
3. for a cheap decoy, its own `machine`;
4. a host whose opens are not unusually slow;
5. low occupancy and, for a full machine, low CPU utilization.

After a refusal, or at most 100 ms without an answer, it asks the next, up to four.

A speculative follower that keeps up shares packets with others, and so lags by up to 45 ms until it is claimed. Messages of 8 KiB or more have a separate connection, so they never delay a keystroke.

A proxy reaches an agent with the same `machine` through the agent's Unix `socket`. Certificates authenticate both, and nothing is encrypted. The agent passes it connections to its bundled hosts, and only opens and ends leases.

The default socket is abstract. If the two have different network namespaces, set `socket` to a path that both can reach. Otherwise the proxy warns and uses TLS over TCP.

| Failure | Full machine, not speculative | Other leases |
|---|---|---|
| A connection is reset | Continues | Continues |
| Agent or host exits | Fails at once | Fails at once |
| Agent or host is paused or cut off | Waits for the grace period | Fails after 2 s |
| Proxy exits, is paused or is cut off | The agent keeps it for the grace period | Kept for a third of it |
| The decoy hangs | Fails after 13 s; the slot is destroyed | An emulator's fails after 3 to 5 s |
| The slot's database hangs | Fails after 13 s; the slot stays | The same |
| A session panics | Fails | Fails |
| An external server closes, and its port then refuses | Fails; ends if its running command may have stopped the server | Fails |

A slow command is no hang. After 3 s without output, the host probes the emulator or the slot's first process, and only a missing answer counts. A database is hung while one of its processes is stopped, or while it is idle and answers no new connection. An open that a host leaves unanswered is freed after 35 s, and the host gets no more while 64 are that late.

If a host sends nothing for 15 to 60 ms after a request, the proxy probes it. The host is *suspect* from the probe's timeout (10 ms to 1 s, by its measured round trip) until its answer. New leases avoid it, and its followers get a competitor. After `sessions.failover_timeout`, so do its primaries. Suspicion alone ends no lease.

A cheap external host that accepts no data for 5 s is treated as dead. A full one gets the grace period.
