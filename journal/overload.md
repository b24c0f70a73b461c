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

## Saturated decoy hosts

This follows [the fault check](fault-check-of-overload.md). Each lab had 3 or 4 cores of a 32-core AMD EPYC VM, **which other work kept at a load average of 120 to 390**. The figures show causes, not capacities.

| Change | State |
|---|---|
| `health` names a proxy most of whose handoffs find no slot or pass their hold timeout. That outcome covers every resource of a full host. It limits no admission, so cheap sessions go on | Kept |
| Opens and syncs each have their own median for the limit of 250 ms. In a common one, the many syncs hid slow opens | Kept; only a unit test shows its gain |
| `decoybench` computes the RSA keys before its lab starts | Kept. A deployment without `init --host-keys` still computes up to 128 while it serves |
| An emulator keeps its turn for a quantum, so that pipelined inputs pass the queue once. A first open waits behind the queued short commands, so that admission sees them | **Reverted** (0c6ebb97) |
| One limit in place of the steps at 0.25 and 1 core: 5 ms divided by the proxy's cores, between 20 and 250 ms, and four times that for syncs, up to 250 ms | **Not merged**, below |

`visits.yaml` with 240 sessions, one run: 57% of one proxy's handoffs were late. `health` named both proxies in 7 of 12 samples from 6 to 39 s, and one in another. That proxy refused no connection.

`peak.yaml --scale 0.16 --proxies 6 --pacing=false --warmup 30s --duration 30s` on 3 cores, in nearly alternating order. The first row is 6e26ef42. The others are b3a6241a with the kept changes.

| Build | Hung clients | Load average at the end | An upload's longest wait for its emulator, s | Median command from 20 to 50 s, ms |
|---|---|---|---|---|
| Before | 0, 7, 6, 5 | 130, 170, 269, 171 | 7.9, 11.5, 2.9, 1.7 | 590 to 1,350 |
| With 0c6ebb97, the first run an earlier form of it | 19, 14, 37, 2, 35 | 275, 158, 389, 171, 373 | 3.4, 2.4, 9.4, 4.9, 10.3 | 580 to 1,330 |
| With only its turns | 8 | 226 | 6.4 | 460 to 1,460 |
| With 0c6ebb97 and the one limit | 1, 0 | 261, 197 | 2.4, 2.0 | 280 to 960 |

- 0c6ebb97 cut 16 packets behind 100 clients from 808 ms to under 132 ms in simulated time. In the lab it gained nothing and may have done harm. Its worst runs also had the most competing load, so that is not settled.
- The hangs of two of its runs came with a takeover from a proxy that was only starved. Moving 78 sessions took about 10 s.
- Six proxies use 0.13 cores each, so they tolerate 250 ms in each queue while their machine stays saturated. **The one limit addresses that, and is the next thing to try.**
  It also makes a lightly loaded proxy on a busy machine refuse connections sooner, and the lab tests were not run with it.
- A wrong guess: an upload's input starves its replies of the log's capacity. The sampled backlogs stayed under 2 MiB, and that needs 32 MiB. The cause is in [overload-1](bugs/overload-1.md).

The stepped run at twice the capacity, once each: 18 of 66 triggers took under 150 ms before (load average 120), and 28 of 55 with 0c6ebb97 and the kept changes (223). No client hung.
**The goal of 95% is still missed**, and these cores cannot show it: at a quarter of that load, the 95th percentile of commands already reached 190 to 310 ms.

## Not done

An overload of full hosts is reported, and sheds nothing. Restores have no priority over new connections.
A waiting connection whose client has left is noticed only when it is admitted or refused.

## Rules in detail

A proxy measures how long the opens of cheap decoys and the syncs of the log queue. Established sessions and their handoffs are never shed.

| Median delay of opens, or of syncs | The proxy |
|---|---|
| 10 ms, or 40 ms | Reserves no follower, opens no spare voter, opens competitors later, and starts a replay only at a debt of 200 ms, or 30 ms if a trigger may come next |
| 20 ms, or 80 ms, in [nine of ten samples](bugs/wave-1.md) for 1.6 s, or in half of them [without idle time](bugs/admission-blind.md); or a median of 250 ms | Also admits connections only as others end. The newest goes first, sources take turns, and one that has [waited 5 s](bugs/peak-8.md) is refused. `health` and the metric `overloaded` report that |
| 250 ms for the [commits of many sources](bugs/limits-7.md) | Admits one connection for each hundred that end |

A proxy that uses a whole core, on a machine with under 15% of idle time, already limits admission at a delay of 5 ms, and keeps its followers. One that uses under a quarter of a core sheds nothing below 250 ms. Pacing follows slow full machines, and discards those latencies 5 s after the last slow replay.

A session has one goroutine, which reads from the attacker; shared workers write the replies. A saturated proxy finishes
exchanges before it starts more. Proxies, agents and cheap hosts adapt `GOMAXPROCS` to their load, unless it is set.
`go doc ./internal/node/proxy` lists the stages and locks.
