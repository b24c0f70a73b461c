# Replicating a slot's writes before its output

A slot's writes had one copy until its next [archive](slot-archives.md), so a busy visit ended with its host ([journal-1](bugs/journal-1.md), [trace-7](bugs/trace-7.md)). In four recorded runs of 5e986ed4, that was 119 of 3,124 visits.

The goal: a write that an output confirms or shows is on two machines before that output, at the cost of one round trip and 2 ms in a small shell, and of no round trip in a handoff. Connections and programs may still end with their host. No visit ever gets an older state. This page has the protocol. What a record holds is the matter of `decoy.RecordingSlot` and the scan behind it.

## Options

| Option | Cost of a reply | Verdict |
|---|---|---|
| A snapshot, if a scan finds a change | 3 ms in a small shell, 130 to 235 ms in a database, over 1 s beside 50 MB, and three rounds with the owners | Too slow |
| **The changed blocks, in a log beside the archive** | A scan, and after a write one append | Chosen |
| A logging file system | One append, but every file operation is slower. It needs root | Not measured |

## Measurements before the design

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

## Protocol

**Invariant:** if the visit is clean, its archive or base and its changes have every write that a delivered output follows.

1. **The host** (`changefeed`) reads a session's outputs ahead, and asks the slot for a record before it sends a batch. One scan serves all waiting sessions. A record is one zstd frame, cut into pieces of 256 KiB, and each piece takes the slot's next **sequence**. A session gets all pieces that it lacks, as ordinary outputs, so a takeover repeats them. The host keeps the last 4 MiB for that, and needs no acknowledgment.
2. **The proxy's reader** (`slotarchive.Appender`) commits them before it gives the machine the outputs that follow. The link's window is the back pressure, and the latency that paces cheap replies includes the commit. An append is a compare-and-swap, so any session may repeat any record.
3. **A write without a record** takes one sequence, which the slot keeps until its next snapshot. The session marks the visit dirty up to that sequence. So does one that lacks an earlier record, after 1 s if another session may still commit it, and one whose append is refused. Later records are stored all the same.
4. **A snapshot** has the sequence of the latest record before it, since a change also applies to any later snapshot. Its archive commits if no mark, base or archive has a higher one, drops the records up to it, and cleans the visit. It needs no idle slot, so an urgent one runs beside busy sessions, for a twentieth of the time, and [holds their inputs](bugs/changelog-6.md). After each fallback in a row, the host waits twice as long for that, up to 64 s.
5. **A restore** reads the archive and the records as one zstd stream. Its switch compares both, so it and an append exclude each other.
6. **A reply without a record** waits until a majority has named the slot after the input. The request leaves with the input, and no owner syncs.
7. **In a handoff,** the host starts to record when the trigger is sent, so no replay is scanned. The proposal that sets the slot is held until the base has arrived, and has both. A trigger that writes after that base needs its own append.
8. **After a packet splice,** the agent sends the records to the proxy, and holds each output until that has admitted it.

`State.Changes` has a log in the existing format, whose tail takes 16 KiB so that a shell's base needs no file. Frames have their own numbers, which go on across slots. A host's next process starts at its generation plus 1, times 2^32, so no sequence repeats. An earlier build would ignore `Changes` and restore the older archive, so `visits.db` has version 3. It opens versions 1 and 2 unchanged.

This replaced the flag `FollowsSnapshot`, the record's `IsArchiving` and `Generation` with the commit that began each archive, each session's mark before its first output, and the snapshot after each pause.

## What changed from the first design

| First design | Why not |
|---|---|
| Only an append fences the old slot | It missed stale reads. A clean visit can be restored at any time, and a proxy that is cut off with the old slot would answer a `cat` from it. Hence step 6. A lease would spare those requests, but needs a revocation before each switch, and clocks |
| A record goes to one leg, and other proxies fetch it after 20 ms | Sending each session what it lacks needs no request or timer. Concurrent sessions may store a record twice |
| A snapshot first emits a last change inside its freeze | Changes are idempotent, so none is needed |
| `AdmitOutput` waits for the leg's sequence | It does not know which output it admits, so a steady writer would starve it |
| Fields for the first, last and marked sequence | A mark drops the records, so one lower bound for snapshots does all of that |
| The slot is set as dirty, and the base cleans it | A host's loss in between would end a visit that had seen nothing new |
| A template on each host for databases | A compressed base has 190 kB for PostgreSQL and 310 kB for MariaDB |

**Failures on the way.** The first version set the slot and appended the base in two rounds, which `TestHandoffWaitsForOneRoundOfItsVisitsOwners` refused. Holding the proposal then caused two hangs: a session that was spliced before its base never committed it, in one of five lab runs, and output that preceded the base could fill the queue and block it (`TestOutputThatPrecedesTheBaseCannotBlockIt`). A session that joined without changing the record did not report its slot, so a login left that host after 1 s instead of 5. Checking `MayFailOver` at each step put its change of the visit back into the handoff, so it still waits a second.

## Evidence

`TestModel` in `slotarchive` has real owners, feed, appender, archiver and restorer. It was extended together with the mechanism, not before it. Its records fail or are large for some seeds, proxies crash between reading and appending, and a visit may be lost only after a fallback. `busy_test.go` bounds the time to a copy and the stored bytes of a session that never pauses.

| Without | Fails |
|---|---|
| The wait for an append | `TestModel` at seed 1, and three others |
| The mark | Seed 1, and five others |
| The restore's comparison of the records | Seed 2 |
| The lower bound for snapshots | Seed 49 |
| The confirmation of step 6 | `TestReplacedSlotAnswersNoReader` |
| Urgent snapshots | `TestBusyVisitHasACopyAgainSoonAfterAFallback`, and two others |

`TestBusyShellsSurviveTheLossOfTheirHost`, `TestBusyControllersSurviveTheLossOfTheirHost` and `TestBusyDatabasesSurviveTheLossOfTheirHost` destroy a host under stock clients or frames that write without a pause.

An independent checker recorded two runs at load averages of 200 to 350, with all protocols. In the first, 721 visits confirmed 13,454 writes through 27 faults, 18 of them losses of a full host's disk or power. In the second, with `packet_splice`, 615 visits confirmed 10,764 through 31 such losses. No visit was lost or read an older state. The first failed on 78 stalls of over 10 s, nearly all logins that restored a database in its final reads; the second passed. That is 49 losses, not the 100 that were intended.

## Cost

One client in a lab with three agents, on 6 cores of a 32-core AMD EPYC VM, against 5e986ed4. The machine was shared, and these are only two alternating pairs of closed-loop runs: the first at a load average near 130, the second near 250. They show orders of magnitude. Times are medians in ms of 60 to 200 replies. The first pair preceded the scan's watch of many files.

| Case | Now, first | 5e986ed4, first | Now, second | 5e986ed4, second |
|---|---|---|---|---|
| Small shell: read; write | 3.7; 5.6 | 5.6; 5.0 | 17; 40 | 9.9; 9.4 |
| Beside 10,000 files | 58; 57 | 4.7; 5.6 | 17; 29 | 5.2; 8.8 |
| Beside 50 MB | 4.1; 5.8 | 4.1; 4.8 | 13; 23 | 7.3; 30 |
| PostgreSQL | 5.1; 8.8 | 5.4; 3.9 | 10; 13 | 6.8; 4.1 |
| MariaDB | 3.1; 7.0 | 2.8; 3.1 | 9.9; 16 | 4.6; 4.0 |
| Modbus | 1.8; 3.8 | 2.5; 3.4 | 3.9; 8.0 | 4.4; 5.3 |
| SFTP upload of 10 and 100 MiB, in s | 0.6; 3.3 | 0.7; 2.0 | 2.9; 9.3 | 1.2; 6.5 |
| CPU time of proxies, agents and hosts for a small shell's read; write | 5.8; 9.5 | 4.2; 5.1 | 11; 29 | 7.4; 7.6 |
| A trigger's reply, and how many of 30 came within 20 ms | 16.4, 21 | 12.6, 25 | 30.8, 1 | 30.7, 4 |

So a write costs about 2 ms more than a read in a small shell, and 4 ms in a database. Spliced replies, which now wait for two round trips, were not measured.

**Under a workload, fewer handoffs are unnoticed.** These are three alternating pairs on an otherwise idle 32-core AMD EPYC VM, of `peak-visits.yaml --scale 0.15 --warmup 60s --duration 45s --pacing=false`. They compare all changes since 5e986ed4, not this one alone. No run had a violation. In the third run of 848f7e82, the hypervisor withheld 505 s of processor time, and in the others 2 to 68 s.

| | 848f7e82 | 5e986ed4 |
|---|---|---|
| Unnoticed handoffs, of 93 | 75, 84, 63% | 96, 96, 95% |
| Of the 13 in a database | 0, 0, 0 | 11, 11, 11 |
| Of the other 80 | 70, 78, 59 | 78, 78, 77 |
| Within 150 ms | 90, 94, 88% | 99, 100, 99% |
| Added delay of ordinary exchanges at p99, ms | 41, 22, 70 | 20, 29, 27 |
| CPU seconds, without the generator | 342, 297, 358 | 279, 321, 309 |

No database's handoff is unnoticed any more. The likely cause, which was not profiled, is that the trigger's reply waits for the [base](slot-scan.md#costs): 11 to 29 ms in PostgreSQL and 60 to 150 ms in MariaDB. To try: take and compress the base while the slot is still free, so that a handoff scans only the replay's changes.

**Availability.** A slot's replies wait while its proxy reaches no majority of the owners. They went on before, since the visit was dirty.

**Pacing.** A class of inputs with 24 live samples is paced with the commit. Others are paced by replays, which have no scan or commit. An emulator's write waits for its own append.

## What still has one copy

| Case | Attempt or reason |
|---|---|
| Over 8 MiB between two outputs, or in the base of a handoff, restore or resumption | Until the next archive: `TestKnownIssueOfAnOversizedWriteThatEndsWithItsHost`. Holding the output for that archive would stall it for seconds, and a restored slot could continue its copy; neither was built |
| Rows that are in no file | The slot falls back at each output, so only an idle one has a copy |
| A slot beyond `visit_storage`, and whole or external machines | They have no archive either |
