# Admission under overload

## Problem

The intake's lowest rate was 960 connections a second on 32 cores unless a proxy had 2,048 connections, so it limited nothing in the runs that collapsed. A second estimate, in the pool, shed followers.

## Options

The model in `node/proxy/pressure` is a queue with sessions of 10 s, which is offered twice its capacity.

| Option | Result in the model |
|---|---|
| Lower and raise a rate | It oscillates, since a connection brings load for many seconds: 70% of the opens took over 150 ms |
| **Admit a multiple of the departures** | 90% of the capacity, with at most 5% that slow |

A proxy that uses under a quarter of a core sheds nothing, since other programs are then the cause. The newest waiting connection goes first.

## Result

One run of `peak.yaml` at scale 1, over twice what an idle 32-core AMD EPYC VM carries, with a ramp of 25 s and a quarter of the load from 70 s on.

- No promise was violated, and no admitted client hung. 95% of the admitted escalations took under 107 ms.
- `health` named all ten proxies from 16 s to 77 s, two at 80 s and none at 82 s. Sessions that had been admitted before 70 s were still running.
- The share of the capacity that was served is not known, since the capacity was not measured. An earlier version carried 4,100 exchanges a second at scale 1, and 3,300 at scale 0.5.

## Not done

No signal comes from full hosts, so on machines of their own their overload sheds nothing. Restores have no priority over new connections.
A waiting connection whose client has left is noticed only when it is admitted or refused.

## Rules in detail

A proxy measures how long the opens of cheap decoys and the syncs of the log queue. Established sessions and their handoffs are never shed.

| Median delay of opens, or of syncs | The proxy |
|---|---|
| 10 ms, or 40 ms | Reserves no follower, opens no spare voter, opens competitors later, and starts a replay only at a debt of 200 ms, or 30 ms if a trigger may come next |
| 20 ms, or 80 ms, for 1.6 s | Also admits connections only as others end. The newest goes first, sources take turns, and one that has waited 8 s is refused. `health` and the metric `overloaded` report that |

A proxy that uses a whole core, on a machine with a CPU load of 50%, already limits admission at a delay of 5 ms, and keeps its followers. One that uses under a quarter of a core sheds nothing. Pacing follows slow full machines, and discards those latencies 5 s after the last slow replay.

A session has one goroutine, which reads from the attacker; shared workers write the replies. A saturated proxy finishes
exchanges before it starts more. Proxies, agents and cheap hosts adapt `GOMAXPROCS` to their load, unless it is set.
`go doc ./internal/node/proxy` lists the stages and locks.
