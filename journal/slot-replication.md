# Replicating a slot's writes before its output

**State: designed and measured in parts, not built.** Today a slot's writes have one copy until its next [archive](slot-archives.md#saving-idle-connections), so a busy visit ends with its host ([journal-1](bugs/journal-1.md)). In four recorded runs of 5e986ed4, that was 119 of 3,124 visits. `TestKnownIssueOfABusyVisitThatEndsWithItsHost` shows it, and `visits_unarchived` counts the visits at risk.

The goal: a write that an output confirms or shows is on two machines before that output, at the cost of one round trip and 2 ms in a small shell, and of no round trip in a handoff. Connections and programs may still end with their host. No visit ever gets an older state.

## Options

| Option | Cost of a reply | Verdict |
|---|---|---|
| A snapshot, if a scan finds a change | 3 ms in a small shell, 130 to 235 ms in a database, over 1 s beside 50 MB, and three rounds with the owners | Too slow |
| **The changed blocks, in a log beside the archive** | A scan, and after a write one append | Chosen |
| A logging file system | One append, but every file operation is slower. It needs root | Not measured |

## Measurements

On an overlay over tmpfs, with Linux 7.3, by small programs outside the product. The 32-core AMD EPYC VM had a load average near 100, so times are medians of CPU time, from two runs of 21.

| Work | 30 files | 1,000 | 10,000 |
|---|---|---|---|
| List and `stat` | 0.04 ms | 1.6 ms | 20 ms |
| Also read and hash 400 bytes of each | 0.16 ms | 5 to 6 ms | 66 ms |
| Also probe each with `F_SETLEASE` | 0.2 ms | 7 ms | 71 to 74 ms |

Reading and hashing 50 MiB in blocks of 4 KiB takes 12 to 14 ms with `maphash`, and 41 to 43 ms with SHA-256. `BenchmarkAppend` took 3 ms for 200 bytes at that load, and [0.9 ms](visit-sync.md) on a quieter machine. In an earlier experiment, an `INSERT` changed 2 to 5 blocks in PostgreSQL and 1 to 2 in MariaDB, and the first `CREATE TABLE` 174 and 20.

| Case | Change time | Other evidence |
|---|---|---|
| A write just after a `stat` | Changed in 10,000 of 10,000. Kernels before 6.13 have only a coarse clock, and the product supports 6.2 | |
| `utime`, `setxattr` | Changed | |
| A read that sets the access time | Unchanged | The access time |
| A read and then a write through a shared mapping | **Unchanged**, also after `munmap` | A read lease on the upper file is refused while the mapping exists, even without a descriptor |
| A `write` of 256 MiB that is under way at the scan | Changed before the scan, and **not again**, although the scan read old bytes | The lease is refused while a descriptor is open for writing |
| `IN_CLOSE_WRITE` | | On the overlay it comes at `close`, while the mapping can still write. On the upper layer it comes at `munmap` |

**Wrong guesses.** The first design compared only inode, size and change time, and took the recorder's close events for the mapped files. The last three rows each make that a silent rollback. A lease probe of every file is exact only for mappings that still exist, and costs more than reading a small file.

## The scan

Process 1 keeps a **baseline**: for each entry of the upper layer, `/dev` and `/run`, its `stat` and a keyed `maphash` of each block. A scan walks as `archiveWriter` in `guest/save.go` does, but through descriptors as `filestate` does, since programs run meanwhile. It reads a regular file if

1. its inode, size, change time or access time differs from the baseline;
2. its change time was within 20 ms of the previous scan's start;
3. it was open for writing when a scan last read it. Probe the lease *before* that read, and release it at once; or
4. it has ever been mapped. The seccomp filter passes `mmap` with `MAP_SHARED` and without `MAP_ANONYMOUS` to package `intercept`, which reports the inode if the descriptor is writable. A sandbox without a listener reads all files.

It then checks the change times of all directories, and walks again if one differs, since a rename can hide a file from a walk. The third round runs in `RunFrozen`. A file's contents may be newer than the output, so a job that writes without a pause forces no further round. A deleted file that is still open needs nothing, since no later login can reach it.

A scan is **over budget** after 100 ms of CPU time, 8 MiB of changes, or any error. It then drops the baseline.

## Stored format

A **record** is one frame, or several that commit together, of the existing log format. Its number is the host's **sequence**, which never repeats within a slot. Its `Operations` are a version byte and `base` or `change`. Its `Payload` is compressed, and owners and proxies never read it.

- A `base` is a snapshot in today's format. A slot sends one if it has no baseline: after a handoff, a failover, a restore or a resumption. A shell's has 3.4 kB.
- A `change` has the `sandboxHeader` line if that has changed, and then the three trees of `control.ArchiveEntry`. An entry replaces the attributes of its path, and the path itself if the type or inode is new. A regular file's extents overwrite those ranges, after a truncation to `Size`. Two new modes, beside `ModeSubtree`, remove a path and punch a hole. Whiteouts and opaque directories are ordinary entries.

A restore unpacks the archive or base, and applies the changes to the upper layer before the overlay is mounted. It shows a reboot. `restoreEntries` may trust paths only while it creates them, so a change resolves each with `RESOLVE_BENEATH` and `RESOLVE_NO_SYMLINKS`.

`visit.State` gains four JSON keys, whose absence means today's state:

| Field | Meaning |
|---|---|
| `Changes deltaLog` | The records after `FirstChange - 1`, up to `LastChange`. It is separate from `Log`, which `SoleWriter` still needs |
| `FirstChange`, `LastChange` | `readLogPart` must number a lone tail from `FirstChange`. A new slot starts a new sequence |
| `MarkedChange` | The highest sequence for which a session has fallen back. A base or archive clears `Writer` only if its sequence is at least that |

An earlier build would ignore them, and restore the older archive. **So `visits.db` needs version 3**, which opens version 2 unchanged, and the link a new version. `listBlobs`, `getNextFrame`, the quota and the repairs must cover `Changes`.

## Protocol

**Invariant:** if the visit is clean, then its archive or base and `Changes` have every write that a delivered output follows.

1. `slotSession.Read` takes the outputs that are ready, and waits for a scan that starts after that. One scan serves all waiting sessions.
2. It returns the scan's record, if any, as `KindDelta` on one of those legs. Each leg then gets a `KindDelta` with only the sequence, unless that is unchanged, and its outputs. These are ordinary outputs, so a takeover repeats them.
3. The relay appends a record by a compare-and-swap on the slot and `LastChange`, which makes a repetition harmless. `AdmitOutput` waits until `LastChange` has reached the leg's sequence. A `base` needs only a higher sequence, and replaces the archive and `Changes`.
4. If another proxy's record is 20 ms late, the relay fetches it from the host, which keeps the last 8 MiB. So no session depends on another's proxy, and the host needs no acknowledgment.
5. **The fallback** is today's mark. A scan that is over budget takes a sequence, and has no record. For such a sequence, a record that the host no longer has, or `ErrFull`, the output waits until `MarkDirty` has raised `MarkedChange` to it. Until its next snapshot, such a slot scans nothing and keeps that sequence. Count that in a metric by its cause. A session no longer marks before its first output.
6. A snapshot also sets the baseline, inside its freeze, and takes a sequence that it reports with the slot's generation. If the slot had a baseline, it first emits a last change. `SaveArchive` drops the records up to that sequence, and fails only if `MarkedChange` is higher or the slot has changed. The first record after a dirty visit's snapshot names that snapshot's sequence, and starts a new `Changes`, which counts once an archive with that sequence commits.
7. So a snapshot flags no output and needs no idle session, and a busy visit that has fallen back becomes clean again. `snapshotgate` keeps only its budget. A job saves a visit that is dirty, or whose `Changes` exceed both 1 MiB and its archive.
8. `SetRestoredSlot` also compares `LastChange`, so an append and a restore exclude each other. The old slot's next append then fails, and it is never answered again.
9. In a handoff, the base is taken at the trigger's first output, and commits in the proposal that sets the slot. Let the tail of `Changes` hold 16 KiB, so that this takes no blob. `ClearDirtyMark` undoes it as it does an archive.

`SoleWriter` must then be set by a slot's first record, and cleared by another session's first output. That output therefore still waits for the owners once, as it does today.

A spliced output already waits in the agent's `admittedConn` if it follows a snapshot. That request must also carry the record. No shell is spliced, so this comes with the databases and controllers.

## The model test

Extend `TestModel` in `slotarchive`, which has real owners, the real archiver, schedule and gate, and checks that each output shows all earlier ones. Write this first:

- A model slot emits the new part of `writes` as a record, is sometimes over budget, and loses its baseline at a restart. A session's proxy can crash between reading a record and appending it.
- `checkSurvival` accepts a refusal only if a fallback has happened within the bound before the host's loss. Without fallbacks, no seed may lose its visit, where about 63% do today.
- `expectCopy` also holds for a session that has an output every 100 ms, and bounds the size of `Changes`.
- It must fail without each of: the wait of step 3, the mark of step 5, the comparison of step 8, and the last change of step 6.

The scan needs a test of its own in `decoy/full`: random operations, including each row of the second table, renames of directories during a walk, hard links and long paths. After each, the restored base and changes must equal a snapshot. Run it with a failpoint that rounds change times to 10 ms.

## Remaining steps

Each can land by itself, and only the third changes a reply.

1. The scan, the `change` format and its restore. Use the scan at once, to leave out `FollowsSnapshot` if nothing has changed since the snapshot. That keeps a reader's visit clean, and saves the snapshot after most pauses.
2. `Changes` in package `visit`, with version 3 of `visits.db`, and its model.
3. Steps 1 to 9 of the protocol for slots without a server. `session.Machine.HandleOutput` takes `KindDelta` for an emulator's, so the relay must take these out first, and count them in the leg's position. Pace cheap replies that write to the new delay.
4. Controllers, whose whole memory is a base of up to 18 KiB, also while they are spliced.
5. Databases. They need a template that every host has, or the first write waits for a base of 0.8 to 3.9 MB. Their scan repeats until *no* file has changed, since a recovery needs one instant. `MEMORY` and unlogged tables and asynchronous commits are in no file, and keep the fallback.
6. Measure against 5e986ed4: a reply with and without a write, in a small shell, beside 10,000 files, beside 50 MB and in each database; uploads; CPU time; and the rate of unnoticed handoffs.

Three costs are known and unsolved. Beside 10,000 files, each batch of output waits 20 ms; a fanotify mark for the upper file system could replace the walk, as root. An open file is read whole by each scan, so an upload beyond about 350 MB falls back. And a handoff after a large upload exceeds the budget of its base, and is dirty until its first archive; the base could refer to the payloads in `Log`.
