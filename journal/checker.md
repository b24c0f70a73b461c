# The benchmark's checker

## Problem

The headline number and both gates must come from evidence that the proxy cannot
improve by being wrong. Its counters are no use: a proxy that skips verification still
counts a verified handoff. The checker also has to work when attackers, decoys and capture
nodes run on different hosts, with different clocks, and little data can be collected.

The structure follows etcd's robustness tests: a run only records, and the verdict is a
function of saved files. That paid off at once. Every checker error below was diagnosed and
its fix tried on saved evidence or a small fixture, without repeating a run.

All figures are from one 32-core AMD EPYC VM that was shared with other jobs (load average
45 to 200). They show what the checker can detect, not how fast the product is.

## Which decoy answered?

| Option | Outcome |
|---|---|
| Infer it from the journals | Rejected. A follower gets each input at the same time as the primary and gives an equal reply, so the two cannot be told apart. |
| Mark each reply with its decoy's name | Rejected. No replay would match. |
| Take the commit records as a claim, and confirm it from the journals | Chosen. A false claim fails at the first reply or input that the named decoy does not have. |

The log names a decoy, but one decoy can serve a session several times. My first rule took its
first connection that answered the command. That gave 1 false violation in 6,451 replies,
when the pool opened two voters on one decoy at once. I changed to the connection that explains
the most replies, which gave 3 in 11,854: a dropped primary that returns as a voter replays
more than it ever answered. The commit record now [names the leg](promise-check.md#the-checker-guessed-the-promoted-leg).

## Comparing replays without the verifier

Exact comparison fails every `uptime`. Using the emulators' field reports would share the
product's blind spots. The checker therefore has its own table of ten volatile sources, keyed
on the command line. Live replies get no such allowance: they must be exact, apart from
identifier pairs seen during that decoy's replay.

Values also travel through variables and files. At first, any command that stored a volatile
value relaxed every later `cat` or `$NAME`. A fixture showed the cost: after `echo pid=$!`,
`Linux 6.1` matched `Linux 6.2`. Sources are now tracked by variable and file name.

## Checking the log promise

Comparing logged *messages* with commands would trust the adapters. The attacker instead keeps
a byte count and CRC of its TCP stream. Each capture node checksums the pieces that it holds,
and the checker combines the CRCs, so no payload leaves a host.

I expected to need a paused capture node to catch a build that replies before logging. The
margins are under a millisecond, but on one clock they suffice: 219 of 237 connections were
caught. The test keeps the pause, so that it also works on a disk that syncs at once.

Across hosts, a fixed tolerance of tens of milliseconds would hide exactly that bug. The
checker bounds each clock offset by causality instead (a sync cannot precede its send), per
5 s window. The fixtures give the same verdicts at -40, 0 and +40 ms. The price is that a
sync that is *always* equally late is invisible there, so that bug class is tested on one host.

## A vote rule that was too strict

I counted a reply that came after the deadline as a violation if another decoy had been clean
in time. Under load the learned latency of `lscpu` grew, pacing held a vote for 269 ms, and the
primary's clean reply (239 ms) won, as the rules say. That is latency, and `vote_p95_ms`
reports it. I limited the rule to giveaways and the fallback, which was too weak and
[was undone](promise-check.md#review-of-three-test-changes).

## Stated load

Only `peak.yaml` states its load, in a comment. The checker computes it for any file by running
the generator's schedule in virtual time, at 5 ms per exchange.

| `peak.yaml`, scale 1 | Header | Computed |
|---|---|---|
| Connections/s | 1,420 | 1,417 |
| Exchanges/s | 8,170 | 8,104 |
| Commands/s | 5,010 | 4,961 |
| Escalations/s | 17.3 | 17.1 |
| Payload, Mbps | 3,030 | 2,987 |

The model uses the run's seeds, so little sampling error remains: a run at scale 0.05 sent
20,247 of 20,395 exchanges. Taken literally, a gap of B / `mbps` between bulk sessions is
infinite on a ramp that starts at 0, so the gap is the time in which the curve carries B.

## Power of the timing tests

`timing.yaml`, command `uname -a`, with 95% bounds:

| Comparison | Samples | Result |
|---|---|---|
| Random split | 4,126 and 4,195 | KS 0.015 (up to 0.047) |
| Simulated wait for all three | 1,548 each | KS 0.386 (0.351 to 0.422); theory gives 0.385 |
| Cheap against full, pacing off | 787 and 2,537 | KS 0.570 (0.513 to 0.627) |
| Cheap against full, paced 0.9 ms too slowly at the median | 1,548 and 5,223 | KS 0.194 (0.147 to 0.241) |
| Sessions, random split | 429 each | AUC 0.468 (up to 0.500) |
| Sessions, simulated 50 ms stall | 429 each | AUC 1.000 |
| Handed off against born on full, pacing off | 256 and 158 | AUC 0.999 |
| The same, paced 0.9 ms too slowly | 512 and 346 | AUC 0.769 (0.742 to 0.796) |

With 790 samples a side, distances of 0.05 and 0.07 were inconclusive. Plan for 1,500 or more.

## Size of the evidence

Keeping everything cost 215 bytes per exchange, about 750 MB at scale 1. Each host can compute
the escalating sessions from the seed, so they are always kept and the rest is sampled. For 150 s
of the SSH, SMTP and Modbus scripts of `peak.yaml` at scale 0.05 (74 handoffs, sample share 0.001):

| Step | Size |
|---|---|
| Sampling | 3.6 MB |
| A second reduction, which drops streams that another node found to be unsampled | 1.6 MB |
| Columns with 10 µs time differences and stronger compression (not measured apart) | 0.78 MB |

By handoff count that extrapolates to about 70 MB at scale 1, before the sample. The true figure
should be lower, because few addresses at scale 0.05 make other sessions look like escalating
ones. It has not been measured.

## A stalled machine can skip a short run

`TestBrokenBuildsFail` failed once beside the benchmark of 60 stand-ins, at a load average over 90. A run on one host
fixes its start time 1 s ahead, and then starts its child processes. That took about 9 s, so the 6 s workload was over. The report
said "invalid", with no exchanges. Not done yet: choose the start time after the children are ready.

## Rules in detail

What the checker tests for each promise:

| Promise | Check |
|---|---|
| Capture log | All TCP bytes up to an input's end are synced, unchanged, on two machines before its reply begins. All acknowledged bytes reach two machines. |
| Coherent stream | The decoy that the commit records name received exactly the attacker's commands and produced each reply, exit status and SQL column, and the start of an incomplete reply. No client waits 10 s, beyond TCP's backoff, after the last fault (15 s for a greeting). A script reads back the [state](../docs/workloads.md#steps) that it wrote. |
| Atomic handoff | A promoted decoy had every earlier command and the content of every upload, answered as the attacker saw, and failed each refused input. Its commit was durable before its reply. |
| One reply per vote | No giveaway or late reply is returned if a decoy was clean 20 ms before the deadline. The fallback is the primary's. Each script's risky commands are multicast. |
| Containment | Only replies to attackers reach the lab's internet namespace. |

Limits:

- In a replayed reply to a volatile command, every value of that form may differ, except for totals, disk sizes, names, addresses and versions in their usual rows.
- A hang shows only if `timeout_ms` is 10 s or more.
- Of a MySQL column, only the name and nullability are compared.
- A commit inside a reply is compared with the reply's last byte.
- Under measured congestion, the vote's record decides whether a clean reply was read in time. A doubtful vote that no record explains makes the run invalid.
- `checked` counts a killed decoy's last replies, which no journal has.
- Capture nodes report their own sync times. Only a power loss tests them.
