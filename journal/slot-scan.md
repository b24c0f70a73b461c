# Finding a slot's writes before its output

[The protocol](slot-replication.md) asks a slot for a **record** before each batch of output. This page says how a sandbox finds its writes, how they are stored, and what that costs. A controller's record is simply its whole memory, whenever that has changed.

## The format

A record is a series of `control.FileChange`. It names files by **node**, a number for each inode, and sets absolute values: attributes, blocks of 4 KiB, and the entries of directories. A restore builds the tree in memory, with the contents in a staging directory, and then creates each path once.

The first design stored archive entries by path. It would have sent a renamed directory again, needed `RESOLVE_BENEATH` at each step of a restore, and needed a "last change" before each snapshot. With nodes, `mv` of 4 MiB costs under 1 kB, and no path of the sender is ever resolved. A snapshot is the same scan with a second output, and a change can be applied twice. So one change continues both the earlier records and a snapshot, whether or not that commits. Suspensions keep the format of 5e986ed4, whose snapshots also still restore.

## The scan

Process 1 keeps each node's change time and a keyed hash of each block, and walks the upper layer, `/dev` and `/run` while programs run. A read alone is no change, so access times can be older after a restore.

| What a comparison of change times misses | Remedy |
|---|---|
| A second write within one tick, before Linux 6.13 | A file whose time is in the current tick is read again by the next scan |
| A `write` that is under way | `lseek(SEEK_DATA)` waits for the inode's lock. The design had a lease, which reads each open file again |
| A write through a shared mapping | Seccomp reports each `mmap` of a writable descriptor. Each scan reads such a file, until a lease shows that a large one has no writer |
| A rename that hides a file from the walk | Passes repeat until one finds each directory as the previous one did. After four, the programs are stopped |
| Files of different instants, from which a database cannot recover | The same rule for all files |

With 300 files, a slot gets a fanotify group for its upper layer, and the walk skips what had no event. That needs root and Linux 6.6. Events also name the writer, so if only an SFTP server has written to a file, the scan starts at the lowest offset that it was asked for.

A record fails beyond 8 MiB of changes or 512 MiB of reading. These bounds count bytes, not CPU time, so load changes no result.

## Databases

**Templates.** Each host makes its own. Putting one into the image would need a sandbox in the image's build, and would exclude users' images. Two builds differed in 213 of PostgreSQL's 7,697 blocks that are not zeros, and in 258 of MariaDB's 1,683. So a record refers to the files that no clock, timer or random number affects: `template0` and `template1`, and the help tables after `aria_chk --zerofill`. A base has 0.2 and 0.3 MB compressed, instead of 3.9 and 0.8 MB. This also covers a late start beside a shell, and `CREATE DATABASE`. A host whose blocks have another digest refuses the restore. Snapshots have no such references.

**Rows that are in no file** make a record fail, so they have one copy until the next snapshot. A dump before each reply would take 130 to 235 ms, and was not built.

| Case | Evidence |
|---|---|
| An unlogged table | Its initialization fork |
| `MEMORY`, and engines other than InnoDB, MyISAM and Aria | The `.frm` file |
| MyISAM and Aria, from a write until the next flush | The open count in the index file |
| `synchronous_commit = off`, also with `SET LOCAL` | The commit log's `group_lsn` in shared memory. Unwritten WAL was rejected as evidence, since open transactions and reads cause it too |
| `innodb_flush_log_at_trx_commit = 0` | The variable in the server's memory |

One case is missed: a client that sets MariaDB's variable to 0, commits and sets it back between two outputs. A restore lacks that row until the server next writes its log, by default within a second. MariaDB exports neither its log's positions nor a count of such settings. `TestKnownIssueOfAnAsynchronousCommitWhoseSettingIsUndoneAtOnce` shows it.

## Costs

`BenchmarkShellRecord`, `BenchmarkDatabaseRecord` and `BenchmarkUploadRecords` time `TakeRecord` alone. These are the ranges of the medians of two to four runs, on 6 cores of a 32-core AMD EPYC VM with Linux 7.3, whose load average was 100 to 250.

| Slot | No change | After a write | Compressed size |
|---|---|---|---|
| A small shell | 0.5 to 0.8 ms | 0.7 to 1.3 ms | 210 bytes |
| Beside 10,000 files, with the watch | 2.1 to 3.3 ms | 2.1 to 7 ms | |
| The same without it, one run | 34 ms | 31 ms | |
| Beside 50 MB | 0.5 to 0.6 ms | 0.8 to 1.6 ms | |
| A write to those 50 MB, other than by SFTP | | 25 to 27 ms | |
| PostgreSQL, `INSERT` | 0.8 ms | 2.8 to 2.9 ms | 0.8 kB |
| MariaDB, `INSERT` | 0.9 to 3.3 ms | 4.3 to 8.8 ms | 1.5 kB |
| The base of PostgreSQL | | 11 to 29 ms | 0.2 MB |
| The base of MariaDB | | 60 to 150 ms | 0.3 MB |

The records of an SFTP upload take about 8.5 ms for each MiB, at 50 and at 200 MiB. That was 19 ms while the guest kept its changes in the Go heap.

**Not solved.** Any other writer of a large file makes each scan read it whole ([changelog-5](bugs/changelog-5.md)). A slot that has over 8 MiB at its handoff, restore or resumption has no base, and is dirty until its first snapshot. A base could refer to the visit's log or to the restored records instead; neither was built.

## Wrong guesses

- That an overlay shows the upper inode's number. It does not for a file that was copied up ([changelog-1](bugs/changelog-1.md)).
- That each write causes an event on the upper layer. `sendfile` and `splice` do not ([changelog-3](bugs/changelog-3.md)).
- That Linux 6.13 makes each change time exact. tmpfs copies a file's time to its directory ([directory-time](bugs/directory-time.md)). The first guess for that failure was a thread that had not stopped.
- That 64 of root's 128 fanotify groups could be spared. Several hosts on one machine used up all, of which the recorder needs three. A watch is now charged to its slot's user.

## Tests

`TestRecordsRestoreRandomOperations` compares restores with the slot, with and without a watch, and with change times rounded to 10 ms. The other `TestRecords...` tests in `decoy/full` have one hazard each. They failed when the wait for the lock, the rule of the tick, the repeated passes, the database's instant or the check of an upload's writer was removed.
