# journal-1: a visit's files were evicted long before `return_ttl`

State: open

Fixed for evictions, for a stop or a crash of the host's process, and by [archives](../slot-archives.md) and [records](../slot-replication.md) for the loss of its machine. Open for [writes that no record holds](../slot-replication.md#what-still-has-one-copy), and for slots that no archive can hold.

- **Found by:** the project's own records, as journal-1.
- **How it showed:** under `field.yaml`, 11,310 visits were reset, and returning visitors got empty machines.
- **Cause:** an idle slot counted against `session_limit` like a running session, and its state was only in memory.
- **Fix:** a decoy keeps up to ten times its limit while its host has resources. Beyond that, and when it stops, the host suspends slots: it shuts the server down, and process 1 writes the overlay's upper layer, `/dev` and `/run` to an archive. The next lease boots a sandbox from that. The archive is removed, with a sync, before the slot serves, so no crash rolls a visit back.
- **Fix for other state:** no archive holds a running program, cron's schedule or a server's settings in memory, and the same machine without them would be a wrong answer. Such a slot yields last. It is then shut down and saved, and comes back as a rebooted machine. An evicted connection is closed, and its slot is kept like that of a departed visit.
- **Fix for a crash:** a retained slot has a record in the store. For a sandbox it names a listening socket that process 1 holds. If its control socket closes, process 1 ends the programs and waits, and the host's next process connects and saves the files. For a controller, the record holds the memory, and is replaced before each reply. Records are not synced, so those of an earlier boot are ignored. One that cannot be written is removed.
- **Fix for long paths:** from 1,024 bytes on, an archive has a directory's files in a nested tree with relative paths. Earlier archives are read unchanged.
- **Fix for `MEMORY` tables:** their rows are written to files before a snapshot or a shutdown, and loaded after the start, without triggers. `CHECKSUM TABLE` must then agree. Only the archive's header makes a dump valid, so a crash never revives an older one. A first version wrote the columns as they are, which did not load again; strings are now hexadecimal.
- **Fix for `MEMORY` tables at a crash:** process 1 runs that dump by itself before it ends the programs, for up to 15 s. The record has a random id, which only a complete dump writes to the files. The first version failed in a lab: without a seccomp listener, the server's `opendir` returns `ENOSYS`. Process 1 now keeps a copy of the listener, and lets `openat` continue meanwhile. The second failed in 3 of 10 runs, each with a snapshot under way at the crash, so the dump now waits for that snapshot's scripts.
- **Fix for a full disk:** a snapshot was staged in the same store, so a slot that could not be suspended got no archive either. What the disk does not take now passes through memory, 256 MiB for all snapshots of a host.
- **Fix for the second after a connection,** since [removed](../slot-archives.md#saving-idle-connections): the proxy of a slot's first connection starts an archive when that ends, and the host takes it once no program or server runs. In a lab on a 32-core VM at a load average of 100,
  25 shell visits were saved after 9 to 55 ms, with a median of 22 ms, instead of over a second. The agent's job still follows, and took 1 ms to find nothing to do.
  Sending the agent's own job at once was rejected: a slot is also idle while a vote or a failover replaces it, and its archive would refuse the successor.
- **Open:** a slot is lost, and its visit refused, in the cases of the table below. None gives an older state.
- **Fixed as [late-archive](late-archive.md):** in [a fault check](../final-promise-check.md#finds) of e4d91d46, one slot of 529 visits had no current archive 11 s after its last connection, and was lost with its host.
- **Rejected for a suspension:** copying a running database, whose crash recovery empties unlogged tables and advances sequences; and tar, for which Go writes no sparse files or sockets.
- **Cost:** on a busy machine, a login and a read took 0.2 s at the median for SSH and MariaDB, with two thirds of the visits on disk. A restored slot has new inode numbers, change times and counters. After a crash, programs that ignore `SIGTERM` run for 3 s (20 s in a database's slot) without recording or a memory limit. Each write to a controller replaces a file of up to 18 KiB.
- **Evidence,** before the fix for other state: `field.yaml` at scale 0.03 for 8 minutes, with so few descriptors that hosts had no spare resources, ended with 407 visits on disk and no violation, in only 4 reads of state. It lost 19 visits, 16 with programs and 3 with cron jobs, and 23 of their logins were refused. 180 visits that each read back a counter, with 60 slots in memory and two restarts each of the agent and the host, had no wrong read in 2,929 connections.
- **Test:** `TestVisitsSurviveEvictionAndARestartOfTheirHost`, `TestRestoredShellHasItsFiles`, `TestRestoredDatabaseHasItsRows`, `TestSlotsThatCannotBeSuspendedAreEvictedLast`, `TestSlotStoreIsBoundedAndDetectsDamage`. `TestShellThatWasShutDownShowsAReboot`, `TestRealOpenSSHThatWasShutDownShowsAReboot`, `TestDatabaseThatWasShutDownHasItsRows`, `TestSlotWithAFullDiskIsRebooted`, `TestEvictedConnectionKeepsItsFiles`, `TestRealServersKeepTheirWritesThroughCrashesOfTheirHost`, `TestRecoveryRollsNoSlotBack`, `TestPathsBeyondTheLimitOfSystemCallsAreRestored`, `TestMemoryTablesSurviveASnapshotAndAReboot`. `TestSnapshotStaysInMemoryIfTheDiskHasNoSpace`. `TestKnownIssueOfAnOversizedWriteThatEndsWithItsHost` shows the loss of a write without a record. `TestEvictedVisitIsRefused` shows a slot that passes through memory, and one that is too large.
- **Second reader** (a model, by reading): Agreed for a full disk, before its fix. A hypervisor's snapshot of a whole machine is untried. For a busy connection, replicating the upper layer before each reply is expensive, not impossible, and was not measured.

| Open case | Option | Assessment |
|---|---|---|
| The host's machine fails under a busy connection, or in the second after it | A periodic snapshot | It saves nothing: a reply since then may have confirmed a write, and an older state must be refused |
| | A snapshot before each reply | Possible, and not built. By [its figures](../slot-archives.md), each reply would wait 3 ms in a small shell, 130 to 235 ms in a database and over a second beside 50 MB, plus two synced copies. That delay would mark every full machine |
| | Only the changed blocks before each reply | [Built](../slot-replication.md), with a scan. The first assessment had been that it needs a file system of our own |
| | Replaying the session | Done where every command is deterministic. Others, such as a download or a job, give other files |
| Only the second after a later connection, or after one that leaves a program or a database | An archive at each end | Possible, and unfinished. A script would pay a snapshot and a mark for each connection, 400 overlapping ones would compete for the record, and a database's next login would wait for the flush. The time of the upload itself cannot be removed |
| The slot fits neither the disk nor an archive | Keeping it in memory | The host would then refuse new escalations for as long as one attacker likes. Some bound must end in a refusal; `visit_storage` moves it |
| A whole machine | A snapshot by its hypervisor | Possible for QEMU, and laborious: 8 GiB of memory for each visit, in a format that a trusted node must load from an untrusted guest. Not tried. An external machine has no interface for it |

**Review of the options** (another model, by reading). A fix is laborious for a busy connection and for a bundled whole machine. It is impossible for an external machine, and for a slot beyond every bound on storage.
