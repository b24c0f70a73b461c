# Fairness among sources

## Problem

On cf83a1b, one source could hold every slot or connection, relay attempts erased escalated visits' files, and an overload
slowed established shells without refusing anybody. Fixed quotas do not fit: one source brings a ninth of the peak, and 92% of
`storm-skew`.

## Slots and connections

One rule, in `base/fairshare`, applies only at a limit: a client yields when its idle time, multiplied by its source's excess
over the requester, reaches three minutes. With 200 slots that is a second; with one, three minutes. A source with over half
yields at once. Plain max-min fairness was rejected on paper: in `storm-exhausted`, it would close active sessions of a source
that is ahead by chance.

A claim does not mean an escalation, since a follower that saves writes is claimed too. Ranking by claims let 32 sessions that
never escalated erase all four escalated visits in `TestScarceSlotsAreShared`. The retain request now carries the rank.

Default lab on 32 shared cores at a load average of 100 to 220, one run each:

| Case | `return_ttl` 10m | `return_ttl` 0 |
|---|---|---|
| One source opens 330 sessions that escalate and idle; handoffs of others | 53 of 53 | 53 of 53 |
| Then three sources open 6,000 silent connections each; SSH handoffs of others | 50 of 50 | 48 of 50; 50 of 50 in a second run at a load of 60 |
| Modbus reads of others meanwhile | 50 of 50 | 50 of 50 |

Such failures recurred in bursts of 50 handoffs: 66 and 38 of 300 at load averages of 140 to 210, then none of 400 at about
120, with or without the silent connections. All 38 that were traced had logged in and passed the 5 s hold. In later samples,
the full host's blocked threads were mostly in `rtnl_newlink`, `register_nexthop_notifier` and `inet_rtm_newroute`. The likely
cause is that new slots wait for the kernel's one RTNL lock, which other labs on the machine shared. No failing run was sampled.

## Overload

The signal is the time to open an emulator, which passes the queues of proxy, agent and host.

The first controller, after CoDel, required the fastest open of 100 ms to exceed 30 ms, and began at 160 connections a second
per core. With 4,000 clients that ran `ls -l /etc`, the cluster collapsed all the same, and the timed shell did not finish 200
commands in three minutes. The shipped one requires most opens to exceed 20 ms, begins at half the rate, and recovers more
slowly. It was measured only with the lighter `uname -a`.

`BenchmarkShellDuringOverload`: lab and 4,000 clients on 4 of 32 cores, which other jobs shared (load average 57 to 163).
Alternating runs, times in ms:

| Pacing of new connections | p50 | p95 | Maximum | Refused |
|---|---|---|---|---|
| On | 18, 31, 75 | 77, 97, 265 | 311, 173, 842 | 2,075, 1,451, 2,259 |
| Off | 75, 95, 254 | 314, 508, 881 | 541, 961, 2,054 | 0 |

Admission cannot help if sessions that are already established become busy.

## Endless output

`yes` made a proxy log 190 MiB/s until the disks were nearly full. A fixed rate for every source would slow ordinary downloads,
and a limit on input would slow the peak's uploads. So only output counts, against an allowance of 512 MiB for each source that
outlives its connections. On a busy 32-core VM, the allowance took 7.4 s and the next 16 MiB took 4.1 s. A source has one
allowance on each proxy.

## Rules in detail

`session_limit` bounds the slots that are in use. With those of departed visits, a bundled full machine keeps up to ten times as many, while its host uses less than 70% of its memory, process ids and file descriptors. From 60%, each new visit moves two departed ones to disk. From 85% of the process ids, of which a shell slot takes about 60, the machine counts as full. A returning visit is admitted above the limit.

Speculation resets nothing. On a machine that keeps no further slot, it [suspends](../docs/visits.md#suspension) the oldest departed visit that has no running program.

A decoy evicts only if none of the four least loaded ones has a free slot. Beyond a quarter of a decoy, SMTP and industrial sessions displace only each other. At `connection_limit`, an idle SMTP or PostgreSQL client gets its server's timeout message. Busy sessions share a cheap host's processors equally, and a short command does not wait for them.

After 512 MiB of output, a source shares 4 MiB/s of its proxy with other such sources. Its allowance returns at 128 KiB/s. Uploads and small replies do not wait.
