# Figures of cf83a1b

Capture, the ACK gate and containment are on in every figure. Unless stated otherwise, the whole lab and the
generator share an otherwise idle KVM guest with 32 AMD EPYC vCPUs, Linux 7.3 and one virtual disk, on which a
4 KiB sync takes 0.16 ms (p99 0.36 ms). Its hypervisor has other tenants: *steal time* is how long all vCPUs
together waited for it during a run. The [journal](.) has the effect of each change.

## The main job

Pacing is on unless stated.

### Peak load

`peak.yaml` at scale 1 on [several hosts](../docs/benchmarking.md#several-hosts), commit cfc17f5, with `--sample-share 0.01
--public-mtu 40000`. The AMD EPYC VMs, whose speed varies by up to a factor of two, were 10 proxies of 4 cores,
20 capture nodes of 2, and 5 cheap, 13 full and 6 switch hosts of 8. All three runs were valid and had no false
handoff. **They miss the workload's handoff and delay goals.**

| | Run 1, unpaced | Run 2 | Run 3, unpaced | Goal |
|---|---|---|---|---|
| Unnoticed handoffs, of about 5,100 | **65.0%** | **61.0%** | **73.2%** | 99.5% |
| Worst script | **54.6%** | **50.2%** | **63.2%** | 95% |
| Within 150 ms | 99.6% | 99.1% | 99.9% | |
| Added delay, p50 and p99, ms | 16, **82** | | 14, **74** | p99 5 |
| Vote p95, ms | 74 | 77 | 56 | 150 |
| Risky inputs that reached three decoys | 92% | 90% | 96% | |
| Flagged sessions | 0.09% | 0.09% | 0 | 0.1% |
| Reported promise violations | 0 | **2** | 0 | 0 |
| Cores: proxies, capture nodes | 12.1, 7.0 | 12.2, 6.8 | 11.8, 7.0 | |
| Cores: agents, cheap hosts, full hosts | 6.3, 6.5, 27.9 | 6.3, 6.6, 27.2 | 6.3, 6.8, 25.9 | |

- These VMs' network is a user-space tunnel, with which the proxy VMs ran at up to 99% of their CPU allowance. A bare
  round trip took 2 to 3 ms when idle, and 2 to 21 ms at the median under this load. An exchange needs two, and a
  handoff adds no more delay than an ordinary exchange. The tunnel cannot carry the uploads in 1,500-byte packets.
- In run 1, uploads timed out on the slowest proxy. In run 2, sessions of one switch host did.
- Both violations are one session whose evidence the benchmark [partly discarded](peak-load.md#failures).
- The proxy was killed at a fixed time, and only in run 3 during a sampled handoff.

The whole of `peak.yaml --scale 0.02 --pacing=false` on one guest, so with no such network. All runs were valid
and had no violation. **Two miss the 5 ms limit**, and the cause of the spread is not known.

| Commit, cores | Unnoticed handoffs | Added delay, p50 and p99, ms |
|---|---|---|
| b683d26, 11, busy guest | 100% of 92 | 1.1, 3.5 |
| d63f34e, 6, with three or more other labs on the disk | 100% of 92 | 1.7, 13.4 |
| d63f34e, 17, idle guest | 100% of 91 | 2.1, 11.4 |

### Scale

The same workload with **a tenth of its bulk rate**, unpaced and without its burst and fault: 90 s of warm-up and 60 s
measured. Each column is one valid run of commit 4e43b62, with no promise violation or flagged session. The goal of
80% of scale 1's work per core is met. **The goal of an equal handoff rate is missed.**

| | Scale 1 | Scale 3 | Scale 10 |
|---|---|---|---|
| Sessions, Gbit/s | 20,000, 0.5 | 60,000, 1.4 | 200,000, 4.9 |
| VMs, of which proxies | 29, 10 | 86, 30 | 286, 100 |
| Unnoticed handoffs | 97.8% of 1,067 | 93.0% of 2,963 | 72.0% of 9,755 |
| Within 150 ms | 100% | 99.97% | 99.8% |
| Added delay, p50 and p99, ms | 9, 26 | 10, 30 | 16, 59 |
| Cores used by all roles | 45 | 140 | 498 |
| Work per core | 100% | 97% | 91% |

With 1,000 nodes' control traffic on one machine, a membership change in release 0.1.0
[converged](control-plane.md) in at most 1.3 s.

### Storms

    bin/decoybench run workloads/storm-NAME.yaml --scale 0.05

The goal is 99.5% unnoticed handoffs, and 95% for long transcripts. Each row is one run of commit 319edc5, or of
b683d26 where marked with \*. `burst` had the whole machine. The others had 16 cores, while a second lab used the
other 16 and the same disk. All runs were valid and had no promise violation. About 100 escalations cannot
resolve 99.5%.

| Storm | Unnoticed handoffs | Within 150 ms | Full-machine cost | Steal time, s |
|---|---|---|---|---|
| `rate` | **98.9%** of 263 | 100% | 6.7 | 341 |
| `rate` \* | 100% of 263 | 100% | 6.7 | 6 |
| `burst`: 20 and 30 triggers in a second | 100% of 145 | 100% | 12.1 | 3 |
| `burst` at scale 0.35: 140 and 210 triggers \* | **41.4%** of 1,049 | 93.0% | 10.8 | 455 |
| The same \* | **71.7%** of 1,047 | 99.9% | 11.7 | 55 |
| `skew` | 100% of 116 | 100% | 13.8 | 13 |
| `no-think` | 100% of 112 | 100% | 14.4 | 10 |
| `long`: 35 of 50 MB, 19 of 2,000 commands | 100% of 113 | 100% | 1.8 | 12 |
| `exhausted`: 12 slots; d63f34e on 6 cores of a busy guest | 20.7% of 145 | 86.2% | 4.0 | |
| The same on 12 cores, with the log in memory | 40.0% of 145 | 87.6% | | |

- **On one machine, hundreds of triggers in a second miss the goal.** In those two runs, three sessions also
  received a giveaway, and at least one replay diverged.
- A session without a slot does not stall. In a run of 319edc5, cheap decoys answered 69 such triggers in 6 ms at
  the median and 18 ms at most. In 50 of the sessions, a reply then failed the script's `expect`.
- Handoffs recover by themselves. In the first `exhausted` run, a full machine answered 50 of 70 triggers in the
  10 s from each burst, and all 75 others. Most of those had no follower ready, and so took over 20 ms.

The [journal](replay-state-sync.md#when-to-open-a-follower) has the curve of rate against cost.

### Votes and timing

One valid run each of commit 319edc5, on 5 cores of a **busy** guest, with no promise violation.

`votes.yaml --scale 0.4 --duration 200s`: voted exchanges take 23.8 ms at p95 (limit 30), against 1,272 ms for
the slowest of three decoys, and 99.98% of risky inputs reach three decoys. Cheap decoys run 8.2 commands for
each that they answer, because a fifth of the replies are late or have a giveaway and each replacement replays
its session. Sending every input to three decoys would cost 3. Two of the 86 handoffs took over 20 ms.

`timing.yaml --scale 0.5 --duration 500s`. The KS rows have one value for each of two commands.

| Test | Statistic | Upper 95% bound | Limit |
|---|---|---|---|
| Voted against unvoted, KS | 0.022, 0.028 | 0.049, 0.059 | 0.1 |
| Cheap against full, KS | 0.044, 0.050 | 0.071, 0.075 | 0.1 |
| Handed off against born on a full machine, AUC | 0.598 | **0.617**, inconclusive | 0.6 |
| Controls: wait for all, a 50 ms stall | KS 0.39, AUC 1.0 | | |

## Against the baseline

    bin/decoybench run workloads/peak.yaml --protocols ssh,smtp --pacing=false --warmup 60s --duration 30s --scale 0.05

The goal is three times the load of the tag `baseline`, within the same limits: 99.5% unnoticed handoffs and 5 ms
added at p99. **It is missed.** Commit 313fe12 meets both limits at 2 times the baseline's scale of 0.05, and in
its single run at 2.5 times. At 3 times it keeps the handoff rate but not the delay. The commits ran alternately,
each with its own `decoybench`. Cells list all runs in order, except CPU seconds, which are medians.

| | Baseline, 0.05 | 313fe12, 0.1 | 313fe12, 0.125 | 313fe12, 0.15 |
|---|---|---|---|---|
| Added ordinary delay, p50 ms | 1.69, 1.60, 1.55 | 1.61, 1.51 | 1.46 | 1.61, 1.52, 1.93 |
| The same, p99 ms | **5.30**, 4.31, 4.28 | 4.72, 4.19 | 4.40 | **8.36, 5.77, 9.35** |
| Unnoticed handoffs, in each run | 100% of 23 | 100% of 39 | 100% of 58 | 100% of 74 |
| Exchanges | 16,900 | 28,800 | 35,000 | 41,400 |
| CPU seconds: proxies | 65 | 60 | 74 | 89 |
| Capture nodes | 44 | 44 | 45 | 54 |
| Agents | 39 | 19 | 21 | 24 |
| Cheap hosts | 46 | 24 | 27 | 31 |
| Full hosts | 90 | 94 | 111 | 136 |

- No run had a promise violation or a flagged session.
- The runs omit three protocols, so the checker marks them invalid. They end before the workload's burst and proxy
  crash, and have too few escalations to resolve 99.5%.
- In this short window the exchanges grow more slowly than the scale: 2.1 times at 0.125, and 2.5 times at 0.15.
- Steal time was 45, 3 and 2 s in the baseline's runs, and 18, 8 and 47 s in each pair of the others.
- In an earlier series, the baseline at 0.15 had 48 to 79% unnoticed and a p99 of 92 to 529 ms. Neither series
  ran it between 0.05 and 0.15.

## Against other relays

    sudo bin/decoybench peers --duration 1s     # needs haproxy; 7 minutes

Each relay runs on the same single core, behind the same switch and tunnel of a lab. The peers (HAProxy 2.6
with default buffers, and a plain `x/crypto/ssh` relay) record nothing. Cells are the median and range of
seven alternating rounds of commit b683d26. Every reply is checked, and an SFTP upload by its SHA-256.
Followers and pacing are off.

| Per CPU second of the relay | decoysplice | Peer | Ratio | Goal |
|---|---|---|---|---|
| SSH exchanges, 500 sessions | 16,000 (14,300-19,400) | 11,600 (9,300-14,800) | 1.38 | 2, missed |
| SFTP, AES-GCM, Gbit | 1.43 (1.16-1.54) | 2.47 (1.72-2.62) | 0.58 | 2, missed |
| SFTP, ChaCha20, Gbit | 1.26 (1.15-1.46) | 1.14 (0.81-1.19) | 1.11 | 2, missed |
| Modbus exchanges, 2,000 sessions | 16,300 (12,700-16,500) | 20,700 (19,100-21,700) | 0.79 | 1.1, missed |
| SMTP bodies, Gbit | 1.49 (1.22-1.59) | 3.26 (2.63-3.40) | 0.46 | 0.7, missed |

| | decoysplice | Peer | Goal |
|---|---|---|---|
| Resident KiB per idle SSH shell | 40 (35-41) | 140 (140-141) | A third of the peer, met |
| Modbus at 10,000/s, open loop, p50 ms | 2.4 (2.0-3.4) | 0.61 (0.54-0.67) | |
| The same, p99 ms | 6.3 (3.8-16.2) | 3.4 (2.5-7.3) | The peer plus three syncs (4.5), missed |

In a lab, a sender's core also runs the bridge, the switch and the receiver's TCP stack, so absolute rates are
low for both relays. Memory is measured with
`GOGC=100`, which leaves out the fixed headroom described under [sizing](#sizing).

### Roofline

A peer receives and sends each byte once. The proxy sends it three times under TLS: to the decoy and to two
capture nodes. On one core of this CPU type, a loopback receive or send runs at 23 Gbit/s, AES-GCM at 36, and
ChaCha20-Poly1305 at 15 in assembly or 4 in `x/crypto/ssh`.

| Upload | Proxy: socket operations, cipher passes | Limit, Gbit/s | Peer's limit | Ratio of limits | Measured ratio |
|---|---|---|---|---|---|
| Plain TCP | 4, 3 | 3.9 | 11.7 | 0.34 | 0.46 |
| SSH, AES-GCM | 4, 4 | 3.6 | 7.1 | 0.5 | 0.58 |
| SSH, ChaCha20 | 4, 4 | 3.1 | 1.8 | 1.7 | 1.11 |

The bulk goals therefore lie above what two encrypted copies allow against an equally efficient peer. In
absolute terms the proxy reaches 40% of these limits, which omit the lab's packet path, checksums and the
transcript. A small exchange needs two socket operations of its own against a peer's four, since links and the
log are batched. That allows a ratio of up to 2; the [journal](exchange-cost.md) has the profile.

## Sizes

    sudo bin/decoybench sizes [--only votes,sftp-kb]

Four concurrent sessions run without think time, with followers on and pacing off. These are two rounds of commit
319edc5 on 5 cores of a **busy** guest. The first three columns are the range of the proxy's CPU milliseconds per
session. The others have the higher of the two rounds at each size.

| Exchanges per session | 200 | 2,000 | 20,000 | Proxy's peak MiB | Elapsed ms per exchange |
|---|---|---|---|---|---|
| SSH | 33-36 | 435-470 | 4,368-5,403 | 66, 67, 71 | 1.5, 2.4, 2.6 |
| SMTP | 32-48 | 361-474 | 4,390-4,468 | 64, 68, 76 | 1.8, 1.7, 1.7 |
| PostgreSQL | 36-68 | 360-534 | 3,904-5,860 | 67, 69, 71 | 3.8, 2.2, 2.3 |
| MySQL | 36-69 | 401-522 | 4,338-5,794 | 66, 69, 71 | 4.2, 2.2, 2.4 |
| S7comm | 34-43 | 346-392 | 4,011-4,292 | 63, 68, 70 | 1.7, 1.6, 1.8 |
| Modbus | 37-40 | 436-495 | 3,979-4,794 | 65, 69, 71 | 1.5, 2.2, 2.2 |
| Modbus, every exchange a vote | 60-61 | 618-664 | 5,648-6,427 | 72, 71, 71 | 2.5, 3.0, 2.9 |
| Modbus after a stream splice | 34-38 | 389-398 | 3,518-3,824 | 63, 68, 71 | 1.9, 2.2, 2.2 |
| Modbus after a packet splice | 40-43 | 504-545 | 5,390-5,733 | 70, 70, 71 | 1.5, 2.5, 2.6 |

| Upload per session | Small | 10 times | 100 times | Proxy's peak MiB |
|---|---|---|---|---|
| SFTP, from 5 MB | 40-65 | 307-327 | 2,784-3,881 | 86, 101, 117 |
| SMTP, from 100 kB | 2.7-3.2 | 12-17 | 56-61 | 66, 79, 88 |

Ten times the size takes up to about 13 times the CPU time. Memory is nearly constant, because
transcripts spill to disk.

## Sizing

Each 2,000 sessions of the [peak](#peak-load) used these cores, without the hosts' network and deferred kernel work:

| Uploads | Proxy | Capture nodes | Agents | Cheap hosts | Full hosts |
|---|---|---|---|---|---|
| 300 Mbit/s | 1.2 | 0.7 | 0.6 | 0.7 | 2.7 |
| 50 Mbit/s | 1.0 | 0.3 | 0.4 | 0.5 | 2.3 |

- A proxy sends four times what attackers upload: to two capture nodes, the primary and a follower.
- Give full hosts 3.5 times their figure, on machines apart from the cheap decoys. With twice that figure they
  saturated, and a committed handoff waited up to 3.7 s for its sandbox, which `hold_timeout` does not bound.
- Keep a proxy below half of its cores. A lone exchange costs about three times as much CPU as one in a batch,
  so CPU use grows more slowly than load.
- Proxies, agents and decoy hosts allocate 256 MiB more between garbage collections than Go's default. Setting
  `GOGC` or `GOMEMLIMIT` turns that off, which suits a decoy host with little memory.
- Under load a proxy flushes the log every 1 to 4 ms, depending on its latency, and uploads every 4 to 16 ms or 256 KiB.
- A proxy with an empty identity directory spends one core on RSA host keys until every address has one.
  Under load, handshakes can time out until then, so [compute the keys in advance](../docs/deployment.md).
