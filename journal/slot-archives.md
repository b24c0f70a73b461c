# Archives of slots

Since [slots replicate their changes](slot-replication.md), an archive only replaces earlier records or cleans a visit that has fallen back. The marks and the flag below are what preceded that.

Figures are from a 32-core AMD EPYC VM that other work kept at a load average of 35 to 120, so times are upper bounds.

## Problem

A slot was its visit's only copy, so the loss of a full host's machine ended every visit on it ([journal-1](bugs/journal-1.md)). By `workloads/peak.yaml`, about 97% of those have departed. The goal: a visit survives from 5 s after its last connection, continues within 2 s of its login, and never gets an older state.

## Who drives the upload

| Option | Assessment |
|---|---|
| The departing connection's proxy | Least code. But a proxy that is lost with its connection leaves the visit dirty for good, and no proxy knows that it was the last. |
| The agent, as a client of the owners | It knows when a slot is idle. But it would need links to other agents and to witnesses, and the right to change any visit. |
| **The agent schedules, and any proxy moves the bytes** | Chosen. The agent repeats a job until a proxy confirms it. It needs no new trust, and no hook in a connection's end. |

`archiveSchedule` provides only liveness. Safety is the compare-and-swap in the comment of package `slotarchive`, so a job can be lost, late or repeated. Its steps have a fixed order: a connection opens its session and then marks the visit dirty; a job reads the state and then takes the snapshot.

A mark at the first *write* is not enough. A reader can see what a background job has written since the snapshot, so every connection marks before its first output.

## The snapshot

| Question | Chosen | Rejected |
|---|---|---|
| Stopping programs | `ptrace` from a thread of the host, whose exit detaches every tracee in any state | `SIGSTOP`, which a shell with job control reports and a handler of `SIGCONT` sees. A cgroup freezer, which a rootless host lacks. |
| Databases | Flush, freeze, and recover at the restore | A shutdown and a start, as in a suspension: it ends settings in memory and stalls a login for 0.2 to 0.4 s. It remains for unlogged tables, which a recovery empties. |
| A database's template layer | Included, as the merged data directory | Leaving it out. Each host runs its own `initdb`, so one host's upper layer does not fit another's template. Shipping it as a layer would make a host mount another's file system. |
| Identity of the image | A digest of the package database and the accounts | The layer's path and time, which differ on each machine. |
| A login during the snapshot | It aborts the snapshot at its next write | Waiting. The login still waits for a flush script, or for the restart that unlogged tables need. |

`BenchmarkSnapshot`, on new slots, with compression:

| Protocol | Time | Raw | Stored | Restore |
|---|---|---|---|---|
| Modbus | 0.03 ms | 4 kB | 15 B | under 1 ms |
| S7comm | 0.04 ms | 13 kB | 113 B | under 1 ms |
| Shell | 3 ms | 12 kB | 3.4 kB | 22 ms |
| MariaDB | 130 ms | 22 MB | 0.8 MB | 227 ms |
| PostgreSQL | 235 ms | 33 MB | 3.9 MB | 253 ms |

At 17 departures a second, with a twentieth for each database, that computes to about 0.35 cores and 4 MB/s for each copy. It was not run at peak. Slots of visits without writes, and those that no connection has used since their archive, are skipped. One that was only read is saved again, since a job or `wtmp` may have changed it. Storing each host's template once would remove most of a database's cost; that was not tried.

| Random bytes in a shell | Archive current after | Login after the host's loss |
|---|---|---|
| 10 MB | 1.6 s | 1.2 s |
| 50 MB | 1.9 s | 1.4 s |
| 200 MB | 4.8 s | 3.5 s, which misses the goal |

**Wrong guesses.** `FLUSH ENGINE LOGS` does nothing while `innodb_flush_log_at_trx_commit` is 0; the test lost a committed row. A plain `FLUSH TABLES` would drop the caches of sequences in the live slot, so only tables without a log are flushed.

## When to leave a host

A paused host and a dead one look alike, and only that host has the programs. Nothing happens until a login. That starts a restore after 0.1 s of silence, and switches to it 1 s after the connection began. An earlier answer wins, and the copy is discarded. A host that is slow but answers probes is never left. So a login during an agent's restart of over a second does cost the programs; the goal of 2 s allows no longer wait.

The first version waited 1.25 s from the open, and took up to 2.3 s for a paused machine. Its agent is also an owner, which cost 0.5 s for the record and 1 s for a copy of the archive. The wait now counts from the connection's start, and that agent's copy is read last.

With stock clients of five protocols, in four runs, archives were current 1.0 to 2.0 s after the last write. Logins after an erased, paused or cut-off host took 1.0 to 1.6 s in three runs, and up to 2.7 s in one at a load average of 120. In that run, the logins after an old disk took up to 4.5 s.

## Old disks

The agent's `spool.db` detected an old copy of a host's directory, unless it was as old. Each session now raises the slot's generation, and the visit's record has that before the first output. The agent's check remains, because a controller's memory also changes during a connection. Local suspension and crash recovery remain too: they save dirty visits, which have no archive. Their format is unchanged.

## Saving idle connections

The first version had three mechanisms: the agent's job for a slot without a lease, an *early job* from the proxy of a slot's first connection, and an *idle saver* in each relay that had marked the slot, for a sole session that no replay could restore. Each rested on a prediction, and testers found eleven ways in which none of them ran ([trace-1](bugs/trace-1.md) lists them). One rule replaced them: **while the owners call a visit dirty, its job is repeated**.

| Question | Chosen | Rejected |
|---|---|---|
| Who repeats the job | The slot's agent, for as long as the slot exists: every 2 s while it has a lease, every second until a departed visit is confirmed, and then after 8, 64 and 512 s. A job for a clean visit only reads its record | The owners, which know the flag. Three would send each job, a witness has no link for jobs, and none knows when a slot is idle. A notice from the relay that marks: one lost message would again lose the copy |
| How a relay learns of a snapshot that another proxy has asked for | The host flags each session's next output, and the relay marks the visit before it delivers that. The order of the stream is the only synchronization | A handshake through the record, which a lost proxy would block. A message of its own, which would shift the positions that a takeover counts |
| When a session marks | At an output. A key that is typed at a dead host must not end the visit | At its first input, which hid one round trip of a returning connection. |
| A session that could fail over | It is archived too. `State.SoleWriter` keeps the log for it, and logins wait for its failover as they do for a dirty visit's | Leaving it to the replay, which may diverge, lack its transcript or find no slot. Restoring at once for a login, which would close a connection that survives otherwise |
| After a session's end | Another snapshot, even of a clean visit. A shell writes its history then, and an archive with a running shell would show a reboot | |
| Retries | Only a reported failure lengthens the delay, to a minute at most. Owners without any space [cause no snapshot and no report](bugs/rv-4.md). A transfer holds jobs back only while its proxy's connection works | Doubling after each unanswered job: a dead proxy then delayed the next one |
| The time for which a connected slot is frozen | The host's budget: 10 s at once, then a twentieth | A pause of 20 times each save's duration, which made the second archive of 120 MB a minute late |

A spliced session's outputs bypass the relay, so the agent holds its first one, and each flagged one, until the relay has admitted it over the link. That costs the first spliced reply a round trip. A busy session is [not saved yet](slot-replication.md).

**Costs.** A slot's first connection is saved 1 s after its end, where the early job took 22 ms. Each pause of 2 to 4 s costs a snapshot, and the next reply two rounds with the owners. A login beside an idle connection whose host is silent [waits](bugs/rv-3.md) 5 s, or for that connection's failover. The link is version 6, because an earlier proxy would ignore the flag.

With 40 replayable SSH sessions in slots, in two alternating runs at a load average of about 50, and with the CPU time of proxies, agents and full hosts:

| | 5e986ed4 | Now |
|---|---|---|
| A reply after a pause of 5 s: median, and 95th percentile | 4.4 and 3.6 ms; 12.0 and 10.4 ms | 7.5 and 6.0 ms; 15.6 and 12.7 ms |
| The next reply: median | 3.9 and 3.1 ms | 3.8 and 3.1 ms |
| CPU time while all are idle | 164 and 165 ms/s | 206 and 212 ms/s, or 1.1 ms/s more for each slot |
| CPU time for each pause and its two commands | 28 and 26 ms | 54 and 57 ms |

[Records](slot-replication.md) have since replaced the snapshot after a pause, and the flag.

**Evidence.** The model passed 2,000 seeds, in which it loses jobs and reports, abandons leases, and requires a copy 4.5 s after the last message and 10 s after the last fault. It fails without the flag, and without jobs for a slot with a lease. It also found [removed-slot](bugs/removed-slot.md). An independent checker recorded 1,157 visits with 16,426 confirmed writes through 57 faults, most of them losses of a full host. It found no older state, and no lost visit that had been idle for 6 s or gone for 4 s. 235 busy ones were lost. A run with `packet_splice`, 850 visits and 36 faults had the same result, with 129 busy ones.

**Wrong guess.** The first design had no snapshot after a session's end if the visit was clean. Nothing that the attacker had seen would have been missing, but `.bash_history` would. A tester then found two regressions: snapshots beside a running statement [prolonged `pg_sleep`](bugs/rv-2.md), and [logins stalled](bugs/rv-3.md).

## Evidence

- `TestModel` in `slotarchive` has real owners and the real archiver and restorer, with logins that race with uploads, crashes of proxies, pauses, partitions, background jobs, and empty and old disks. It was written after the mechanism, not before. It passed 5,000 seeds with 102,255 outputs, and 1,500 more with idle saves. Without the check of the generation, of the dirty flag, or of the slot's generation, it failed at seeds 16, 2 and 21. Its first version missed the second, because it had no partition in which one proxy leaves a host that another still uses.
- 36 visits, 6 of them MariaDB, incremented a counter for 160 s through 24 kills, pauses and partitions of full hosts, agents and proxies. 1,609 connections read a correct value, none an old one, and 12 failed. 95 restores were offered, and all 36 visits were served at the end.
- [restore-storm](bugs/restore-storm.md): 180 of 180 logins were served, where 3 had been.
- A lab of 8d213c5 with a suspended shell and a suspended MariaDB slot was started with this build. Both were archived, and both read their data after one of the hosts had been killed. That was one manual run.

## Rules in detail

A second after a visit's last connection, or once all have been idle for 2 to 4 s, its bundled host takes a snapshot of the slot, and a proxy [stores](../docs/visits.md#storage) that as the visit's archive. The snapshot freezes the slot's running programs with `ptrace`, for about 3 ms in a small shell and up to 0.2 s in a database. It is repeated if a sleeping program wakes, shortens no blocked write, and yields to a login or a message. PostgreSQL with an unlogged table is restarted for it, with the settings that it had; beside a session or a local client, [the table is dumped](database-flush.md) instead. What the host's disk does not take passes through its memory, up to 256 MiB at a time. The archive is current until the slot's next output. `slots_unarchived` counts the visits that are connected or wait for one, and `slot_archives_total` the outcomes.

A login restores a current archive on another host if its slot is gone, or if its host is still silent 1 s after the connection began; [later](../docs/visits.md#archives) if the switch would lose a connection or a database. The old slot then never answers again. A host that returns before that keeps the visit and its programs. The copy has what a [suspension](../docs/visits.md#suspension) keeps. If programs or a server were running, it shows a reboot, and a database recovers its committed rows. The hosts need the same `real` setting and privileges, and images with the same packages and accounts.

A host runs one restore for every two processors, the oldest connection first, and meanwhile refuses speculative followers. Logins wait for as long as its queue advances, up to 10 minutes. Restores from archives take at most a quarter of a `session_limit`.

A bundled host moves an evicted visit to its disk, and restores it at the next login, in 0.1 to 0.4 s for a small one. It keeps files with their
modes, owners, times, attributes and links, deletions, the host name, a database's rows, and a controller's memory. Inode numbers, change and
birth times, network and server counters, the `update_time` of InnoDB tables, and the PIDs of a server's processes start anew. A statement that outlived its connection is rolled back. `slots_suspended` counts these visits.

The files are in `data/NAME/slots` beside the deployment file, or in `NAME/slots` under the host's `directory`. They take at most 16 GiB and a
quarter of the file system, and each at most an eighth of what remains. They need the [layers](../docs/full-machines.md#the-image) that they were made on.
A bundled guest keeps them in an eighth of its memory, until its reset.

A suspension cannot hide the loss of:

- a running program, cron's schedule or an IPC object;
- a changed configuration of a server, including `SET GLOBAL` and `ALTER SYSTEM`;
- in MariaDB, a `MEMORY` table, the cache of a sequence, a configured replica or a prepared XA transaction;
- a renamed device node.

A slot with any of these stays in memory until no other can yield, or its host stops. It is then shut down, and the host logs the reason. Its programs get
`SIGTERM`, and `SIGKILL` after 3 s (20 s with a database). The next login finds the files on a rebooted machine, with a new uptime, `boot_id` and entry in `last`.
That applies `/etc/hostname` and the server's configuration, and starts enabled units, `/etc/rc.local` and `@reboot` jobs. Settings in memory revert, and a sequence skips its cached values.
A server that the visit has broken stays down. So does one that would lack the rows of a `MEMORY` or unlogged table after it was killed.

If the host's process crashes, each sandbox shuts down in the same way and waits for `return_ttl`. The next process saves them in the background. A login waits for that during the first 45 s.
A controller's memory is written to the directory before each reply. A unit of your own needs `KillMode=process`.

A whole machine is never saved.
