# The visit log

## Problem

In 8d213c5 an emulator's writes existed only as a transcript, which a slot had to replay. Each difference between the emulator and
bash lost data, and each write took a slot. The lab's model test shows the second part there: while no slot is free, 14 visits get no answer within a minute.

The owners also had a hole that nobody had reported. A write on two of three, an old or empty disk on one of those, and a login at that one and the
third gave an older state.

## Where the deltas go

Only the last option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| Every delta in every owner's log, as in Raft | One round trip, but three or five copies of each upload. Logs need terms and truncation, which an old disk forgets. |
| Bytes to two owners beside the proposal | One round trip and two copies. But a record can then name bytes that never arrived, and a reader cannot tell that from a loss. |
| Bytes to two owners, then the proposal | Any accepted record names only stored bytes. Two round trips and a file for `echo x > f`. |
| **That, with up to 4 KiB in the record** | The common write takes one round trip and no file. CASPaxos itself completes or discards an unfinished append. |

A blob has one writer and a random id, so a copy that is long enough is right, and the record names no holders. A repair therefore
changes no record, and can run beside the writer. Each new writer starts a segment; beyond 16, it merges those that are no larger than their successors.

**The lease is the token, and safety is a compare-and-swap on the version.** A field for the lease was written first. It cost two round trips at
each returning login, closed sessions whose token had only lapsed, and excluded nothing that the version and the session's epoch do not.
A delta's id is its session and version.

`IsDirty` is the release's `Writer`. Its records thus need no conversion, and a slot without a write can still start over.

## An owner that may have forgotten

| Option | Assessment |
|---|---|
| Trust it, as the release did | An older state after one lost disk and one missed write. |
| Distrust every start for `return_ttl` | A new deployment would tolerate no failure for ten minutes. |
| Catch up at every start | A mere restart beside a failed owner would stop visits that the release served. |
| **Catch up, unless the files are those that the last process left** | An empty file's inode and change time, and the boot id, are in the database. Logins still ask such an owner's peers until a repair has run. |

Proxies repair, since owners have no links to each other and all-to-all lists would not scale. A round lists each owner once.

An acknowledgment from before the loss of a disk can complete a majority after the owner has caught up without it. Each round
therefore marks its sources, and a member that sees a new mark asks all owners again.

## Copies of an uploaded byte

| | 8d213c5 | Now |
|---|---|---|
| Capture log | 2 | 2 |
| The proxy's transcript | 1 | 1 |
| Backup on another proxy | 1 | 0 |
| A slot | 1, always | 1, only for a follower or a handoff |
| Owners | 0 | 2, until an archive with 2 copies replaces them |

Beyond those, the byte now returns from the emulator to the proxy in a delta. `TestPayloadIsSentToTwoMachines` bounds the traffic to owners at 2.02 times the payload.

## Cost

On a 32-core AMD EPYC VM **with a load average of 100 to 140 from other work**, so the times show only the order of magnitude. A lab with three agents, no pacing, one Go client; three alternating runs.

| Figure | 8d213c5 | Now |
|---|---|---|
| `echo x` at p50, ms | 4.6, 5.5, 5.1 | 6.8, 4.3, 7.1 |
| `echo x >> /tmp/f` at p50, ms | 6.1, 6.1, 6.7 | 7.4, 4.9, 5.0 |
| CPU of proxies and agents for 300 of those, s | 1.41, 1.39, 1.33 | 1.70, 1.33, 1.73 |
| Upload of 50 MB, s | 1.12, 1.04, 1.46 | 2.66, 1.65, 1.53 |
| Its CPU on proxies and agents, s | 1.46, 1.44, 1.69 | 3.51, 2.03, 2.35 |
| The next login, with a trigger, s | 0.22, 0.69, 0.66 | 0.95, 0.90, 0.62 |

Uploads are dearer. `BenchmarkAppend`, which has a proxy and three owners in one process, takes 0.69 to 0.74 ms of CPU for a delta of 200 bytes, and 8.5 to 9.1 ms
for 2 MiB. Over half of the first is JSON: each owner decodes the record, logs it and sends it back. Omitting that echo, and reusing the buffers of chunks, were not tried.

The files of copies, backups, restores, reunions, stored files and earlier logins had 2,175 lines. Without tests, `internal/session` and the proxy have shrunk by about 590 lines in all, and `internal/visit` has grown by about 2,530.

## Tests

`TestModel` runs eight connections under 14 faults for each seed, in virtual time. The seed fixes the choices, but not the scheduling of goroutines. It was written right after the mechanism, not before.
It passed 100,000 seeds in 28 minutes on four cores, with 2.7 million confirmed writes. In 10,574 the visit was refused at the end, which the model permits only after a fault
that may have destroyed all copies. After the last three fixes below it passed 10,000 again. CI runs 100.

Eight builds with one check removed were run against it. Five failed within 80 seeds. Three passed 1,500:

- An owner votes at once. A fault that moves the majority was added, and seed 56 then failed.
- A stale acknowledgment counts, or a login reads an uncommitted record. Each got a directed test that fails on that build.

Wrong guesses:

- The first failures of the model were its own: it waited for repairs of destroyed blobs until the visit had expired.
- A connection that had not logged in kept a visit with a slot, but let a log expire. An existing lab test found that.
- The owners of a new deployment that started one by one waited for one that had never started.
- Each connection to a slot raised a counter, so that an archive could detect it. 400 logins of one visit then competed for the record, and their test took
  112 to 140 s. An archive now announces itself, and the others change nothing: 17 s, of which 11 s are the logins, against 4.7 s on 8d213c5.

`TestVisitsMatchTheirModel` does the same on a lab, with terminals, signal keys, SFTP and uploads. It passed 6 seeds, of about a minute each.
`TestVisitsOfTheReleaseKeepTheirFiles` upgrades a lab of 8d213c5 with 26 visits. `make test-upgrade` builds that binary from the history, and CI runs it.

## Concurrent uploads

An emulator got its quota once, so each visit of a source could use all that was left. A session now lowers the quota when the owners report less, and keeps
less uncommitted near a bound. Three uploads of 7 MiB under a bound of 8 stored 10.3 MiB. The rest was in transit, and an emulator cannot wait for a quota
inside a command. Reserving each quota on the owners would be exact, but four idle connections would then take a source's whole default bound.

## Pending blobs

`TestModel` failed once with seed 44. Its goroutines share one generator, so repeats of a seed diverge, and 7,400 of that one passed.
A variant with three times the rate of faults, half of them disk losses, failed 15 of 19,016 seeds with the same messages. In each trace,
every holder of a blob lost its disk between the sync and the first acceptance of the record, with a complete repair in between.

| Option | Verdict |
|---|---|
| Repairs also copy synced blobs that a later state can still name | Chosen: it changes neither the commit nor a healthy cluster |
| The author checks `RoundID` before it proposes | A delayed request passes that check, and a proposer adopts its own unaccepted record in its next ballot |
| The author writes the blob again after the commit | It may be fenced or dead by then, and an archive is a stream |
| Only the model waits for the commit before the next loss | It would hide a loss under the documented procedure |

The model's wait before the next disk loss now also requires two copies of each proposed blob.
A blob whose second holder synced only after that round, and the gauge, were [fixed later](visit-moves.md#copies).

With the repair of pending blobs, the variant passed 5,382 seeds without that change of the model.
It then found [another loss](ci.md#rare-failures), by a member with an outdated inventory. A proxy that has not heard of the new agents
for as long can [still cause that one](bugs/single-agent-1.md), if the former inventory is a single agent and that loses its disk.

After both fixes, a build with tracing passed 45,673 further seeds of `TestModel`, 20,796 of the variant and 8,207 of `TestModelOfCellTransfer`.
Both tests also passed 100 of 100 runs with their default seeds.

## Rules in detail

Three agents, chosen by rendezvous hash from all or from the [cell's group](../docs/cells.md#what-goes-where), own each visit's record. A majority has synced each write on an emulator, and each connection's first write in a slot, before its reply. Two agents have three witnesses as further owners, so that any two of the five can fail. These are switches, then proxies, and at most one controller, on machines without another owner if possible. With too few nodes, or if a machine would have three owners, there is one witness.

| Event | Effect on a visit |
|---|---|
| A minority of the owners fails or is cut off | None, unless both copies of a [file](../docs/visits.md#storage) are among them. Then logins wait |
| A proxy reaches no majority of the owners | Its emulators, new writers and sessions that have failed over wait. Logins wait, and close after 50 s |
| A proxy is lost, or a session moves to another | None. The former proxy can no longer change the visit |
| An owner's process restarts | None |
| An owner reboots, or returns with an old or empty directory | It counts toward a majority once it has caught up from the others, typically within a second. If one of them is down too, the visits that both own wait for it, for at most `return_ttl` |
| The slot's agent restarts, or loses its link to the host | A bundled host keeps the slot for `return_ttl`. A virtual or external machine is reset |
| The slot's host is lost or silent, and the archive is current | The next login restores the archive on another host |
| The same without a current archive | Logins wait up to 50 s. A bundled host that stops or crashes [saves](../docs/visits.md#suspension) its slots; a reboot loses those in memory |
| That host returns with an old copy of its directory | The slots that have changed since are discarded |
| The last copy of a confirmed write is destroyed | The visit is refused until `return_ttl` after its last served connection. One without writes starts over |
| Agents are added or removed | Records and files move to the new owners. For `return_ttl`, proxies also ask the previous ones. `config apply` refuses to remove a majority of a visit's owners in that time, unless those agents run and have no visit, or `return_ttl` becomes `0s`. If a second previous owner fails, logins wait unless the proxy has listed its visits since the removal, or if only it has the visit |

An owner keeps records, with up to 4 KiB of the latest deltas, in `visits.db` in its `directory`. It renames a damaged one to `visits.db.damaged`. Further deltas and archives are checksummed files in `visits`, on two owners on different machines. Owners never unpack them, and delete them when the visit expires, or up to a day later if a fault has cut a connection off from them. Both are synced before the reply, so a visit survives a power loss of all its owners.

Three proxies repair each group of owners, and others do if those fail or the owners have changed. They copy a file again if an owner has lost or damaged it, or has been unreachable for 10 s. That includes a file whose write still waits for a majority.
