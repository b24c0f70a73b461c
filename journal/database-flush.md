# Saving a slot whose database does not cooperate

## Problem

A snapshot needed each server to accept a connection, to have free space, and to be restarted if it had an unlogged table. Otherwise the visit had no archive, and lost even its shell's files with its host ([store-1](bugs/store-1.md), [limits-6](bugs/limits-6.md), [archives-9](bugs/archives-9.md)). A restore must still never serve a database without a committed row.

## What a snapshot does

| Server | First choice | Otherwise | Stays down at the restore if |
|---|---|---|---|
| PostgreSQL | `CHECKPOINT`, with 64 MiB free | It waits for three cycles of the WAL writer | That process is stopped, or its delay exceeds a second |
| Its unlogged tables | A restart, if it has no clients | A binary `COPY` of each, which the restore loads | The server refuses, a table is locked, or the copy does not fit the disk or 3 s |
| MariaDB | A flush of the log and of each table without one | A MyISAM table that only an open transaction holds is whole | The flush fails in any other way |
| Its `MEMORY` tables | A dump | | The dump fails |

The first two snapshots in a row that would leave a database down fail instead. The agent repeats them after 1 and 2 s, so a brief lock does not replace a whole archive with a partial one. The end of a session brings another snapshot.

| Rejected | Why |
|---|---|
| Start each server as after a power loss | It loses asynchronous commits and the rows of a locked table, unnoticed |
| Keep each PostgreSQL down that takes no checkpoint | `rm -rf /dev/shm/*` is a common clean-up, and loses no row |
| A signal to the checkpointer | Since version 13 it only wakes the process. The request is in shared memory |
| A fixed wait for the WAL writer | The visit can change `wal_writer_delay`, or stop the process. The host reads that variable from its memory, and must see it asleep |
| The same for InnoDB | `mariadbd` does not export the variables that say when its log is written |
| `CREATE DATABASE ... STRATEGY file_copy`, whose checkpoint writes unlogged tables | The visit could see the database, and a concurrent writer would leave a table and its index inconsistent |
| Only the dump, and no restart | A restart needs no second copy of a large table, and hides the reboot |

## Disk space

| When | Quota beyond the slot's own |
|---|---|
| Normally | The files that `df` omits, such as a template, up to 96 MiB |
| A server's late start, stop or flush | 192 MiB |
| A restore, until its servers run | The slot's own again, and 384 MiB |

No quota is below the current use. After a reserve or a restore, a database keeps 2 MiB free, within the 192 MiB. The first version left none: the test of all states passed, but on a cluster a PostgreSQL that had started late refused each login after its restore, because it writes a catalog cache at the first. A whole reserve relative to the use would let a program raise its quota at each snapshot, until no restore could hold it. A flush gets the reserve only if no other program runs, since that could fill it during the checkpoint.

## Evidence

`TestEachWayOfSavingKeepsTheFilesOfEachSlot` runs eleven states through a snapshot with and without a session, a suspension, a shutdown, a crash, and the conversion of a saved slot. It takes 13 s with 12 parallel tests on a 32-core AMD EPYC VM.
