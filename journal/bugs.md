# Bugs

Each bug that was known at 151484b or found since, with its state. A file names its finder, cause, fix, cost and test, and what remains of it.
The finds are model-labelled. [A second reader](changed-tests.md) checked the tests that the fixes changed.
That page also has the replacements of the tests that older files name, and that went with their mechanism.

## Cost of the fixes together

Three alternating runs each on an otherwise idle 32-core AMD EPYC VM, each with its own commit's `decoybench` and workloads. All runs exited with 0.
All three runs of 3f4792a miss the limit of 5 ms at p99. The whole peak was not run.

| `decoybench run` | Figure | 151484b | With the fixes | Commit |
|---|---|---|---|---|
| `workloads/peak.yaml --scale 0.05 --warmup 35s --duration 45s --pacing=false` | Added delay of a command at p50, ms | 1.14, 1.12, 1.13 | 2.35, 2.37, 2.36 | 3f4792a |
| | Added delay of all exchanges at p99, ms | 4.20, 3.98, 4.00 | 5.24, 5.03, 5.02 | 3f4792a |
| | A vote at p95, ms | 8.7, 7.3, 7.4 | 9.5, 9.8, 11.6 | 3f4792a |
| | CPU seconds of proxies | 51.2, 47.5, 51.2 | 57.9, 59.9, 59.0 | 3f4792a |
| | CPU seconds of capture nodes | 45.0, 42.3, 43.9 | 50.6, 51.8, 50.9 | 3f4792a |
| | CPU seconds of full hosts | 52.2, 49.4, 52.8 | 56.5, 55.9, 55.1 | 3f4792a |
| | Unnoticed handoffs, of 32 | 32, 32, 32 | 32, 32, 32 | 3f4792a |
| | Flagged sessions, of about 5,155 | 0, 0, 0 | 0, 0, 0 | 3f4792a |
| | Refused or closed sessions | 0, 0, 0 | 0, 0, 0 | 1ffecbc |
| `workloads/votes.yaml --duration 25s` | Added delay of a vote at p95, ms | 6.4, 6.1, 7.2 | 8.7, 9.4, 8.7 | 1ffecbc |
| | CPU seconds of full hosts | 36.8, 40.1, 43.0 | 46.5, 49.2, 45.0 | 1ffecbc |
| `workloads/visits.yaml --scale 2 --duration 50s`, with visits and faults | Added delay of a command at p50, ms | 1.14, 1.04, 1.04 | 2.29, 2.82, 2.31 | 5faf63c |
| | Its maximum, ms | 36, 7, 17 | 506, 506, 504 | 5faf63c |
| | A vote at p95, ms | 7.2, 6.2, 5.8 | 7.8, 58.8, 12.5 | 5faf63c |
| | Added delay of a risky input at p95, ms; only the later workload has one with `sleep 0.2` | 4.9, 4.2, 4.7 | 186, 196, 180 | 5faf63c |
| | CPU seconds of proxies, agents and switches | 16.2, 14.9, 14.1 | 25.1, 27.1, 23.9 | 5faf63c |
| | Unnoticed handoffs, % of about 210 | 99.0, 99.5, 99.1 | 99.1, 99.5, 99.0 | f31c8b8 |
| | Sessions that the faults reset | 14, 20, 10 | 11, 7, 8 | f31c8b8 |

## Open

| Bug | Title | Also |
|---|---|---|
| [analysis-3](bugs/analysis-3.md) | a crash and a rotation duplicated Cowrie events |  |
| [cell-drain](bugs/cell-drain.md) | a cell that is cut off keeps confirming writes after its drain |  |
| [core-7](bugs/core-7.md) | a cell whose capture nodes are silent keeps its shards for over 3 s |  |
| [failover-times-2](bugs/failover-times-2.md) | the loss of a slot changes file times |  |
| [handoff-1](bugs/handoff-1.md) | a replay repeats an old write after a newer one |  |
| [journal-1](bugs/journal-1.md) | a visit's files were evicted long before `return_ttl` |  |
| [journal-8](bugs/journal-8.md) | a hung server is not detected |  |
| [journal-28](bugs/journal-28.md) | some state passes between visits |  |
| [journal-32](bugs/journal-32.md) | a substring shows the machine's own name |  |
| [journal-46](bugs/journal-46.md) | undiagnosed timeouts at peak load |  |
| [journal-61](bugs/journal-61.md) | some deployments were never tested |  |
| [journal-62](bugs/journal-62.md) | evidence is old or partial |  |
| [journal-63](bugs/journal-63.md) | `stat` shows a replay's change and birth times |  |
| [journal-71](bugs/journal-71.md) | a system file was born at the attacker's login |  |
| [overload-1](bugs/overload-1.md) | an admitted upload hangs on an overloaded machine |  |
| [peak-4](bugs/peak-4.md) | full hosts get very different numbers of visits |  |
| [peak-7](bugs/peak-7.md) | votes with too few decoys let a giveaway through |  |
| [quota-1](bugs/quota-1.md) | concurrent uploads pass their source's bound |  |
| [reunion-1](bugs/reunion-1.md) | a reply that the visit's slot cannot reproduce closes a reader after a shortage of slots |  |
| [slot-start-1](bugs/slot-start-1.md) | handoffs time out while the kernel's network lock is contended |  |
| [spec-19](bugs/spec-19.md) | the overlay cannot rename a directory of the image |  |

## No promise broken, or no fix possible

| Bug | Title | Also |
|---|---|---|
| [journal-16](bugs/journal-16.md) | a failover closes a session that no decoy reproduces |  |
| [journal-22](bugs/journal-22.md) | records are lost with both of their disks |  |
| [journal-27](bugs/journal-27.md) | bundled sandboxes share their host's kernel |  |
| [journal-29](bugs/journal-29.md) | root on a whole VM can read its host keys and evade recording |  |
| [journal-30](bugs/journal-30.md) | trusted parts have wide powers |  |
| [journal-39](bugs/journal-39.md) | whole VMs cannot carry a storm |  |
| [journal-44](bugs/journal-44.md) | with fewer than two capture machines, nothing is answered |  |
| [journal-47](bugs/journal-47.md) | a capture node that restarts beside a dead one waits for an operator |  |
| [journal-49](bugs/journal-49.md) | a packet-spliced session ends with its decoy, agent or proxy |  |
| [rollout-1](bugs/rollout-1.md) | the upgrade from 151484b starts every visit again |  |

## Fixed

| Bug | Title | Also |
|---|---|---|
| [acceptance-on-one-node](bugs/acceptance-on-one-node.md) | the time of an accepted loss could stay on one capture node |  |
| [accepted-loss-mark](bugs/accepted-loss-mark.md) | replacing the capture machines removes the mark of an accepted loss |  |
| [access-1](bugs/access-1.md) | erased controllers accept a revoked operator until a node polls |  |
| [access-2](bugs/access-2.md) | a revocation leaves a proxy's link to its local agent open |  |
| [access-3](bugs/access-3.md) | proxies with different identity secrets go undetected |  |
| [added-owner](bugs/added-owner.md) | a failure just after `config apply` stopped logins for `return_ttl` |  |
| [added-protocol](bugs/added-protocol.md) | an agent rejects the host of a newly added generic protocol |  |
| [admin-1](bugs/admin-1.md) | a `config apply` that only added something gave visits an empty database |  |
| [admin-2](bugs/admin-2.md) | `config apply` removed both copies of visits' files |  |
| [admin-3](bugs/admin-3.md) | a port that was added to an address locked root out of its slots |  |
| [admin-4](bugs/admin-4.md) | a changed role broke the writes that visits had made on emulators |  |
| [admin-6](bugs/admin-6.md) | the archive of a removed capture node went to another cell |  |
| [admin-7](bugs/admin-7.md) | added decoys took sessions before their hosts ran them |  |
| [admin-8](bugs/admin-8.md) | the deployment file silently misread three values |  |
| [admin-9](bugs/admin-9.md) | one machine was a majority of a visit's owners |  |
| [admin-10](bugs/admin-10.md) | `drain CELL --wait` returned while the cell's agents served sessions and owned visits |  |
| [admin-11](bugs/admin-11.md) | an owner without a store voted from memory |  |
| [admission-blind](bugs/admission-blind.md) | admission missed a saturated cheap host, and a saturated set of CPUs |  |
| [analysis-1](bugs/analysis-1.md) | a webhook's outage stopped every other export |  |
| [analysis-2](bugs/analysis-2.md) | a former owner's void records were exported and indexed (also takeover-13) | takeover-13 |
| [analysis-4](bugs/analysis-4.md) | a resumed SFTP upload was saved out of order |  |
| [analysis-5](bugs/analysis-5.md) | a file sent to `cat > FILE` got other bytes |  |
| [analysis-6](bugs/analysis-6.md) | an upload that ended with its proxy was missing for 15 minutes |  |
| [analysis-7](bugs/analysis-7.md) | files that were written, run and deleted were not recorded |  |
| [analysis-8](bugs/analysis-8.md) | attachments were omitted for valid or common headers |  |
| [analysis-9](bugs/analysis-9.md) | pcapng merged sessions with the same source port |  |
| [analysis-10](bugs/analysis-10.md) | digest filters returned the wrong sessions |  |
| [analysis-11](bugs/analysis-11.md) | a filtered Cowrie file lacked the start of each session |  |
| [analysis-12](bugs/analysis-12.md) | STIX and the webhook published truncated URLs |  |
| [analysis-13](bugs/analysis-13.md) | one mail stops all connectors |  |
| [analysis-14](bugs/analysis-14.md) | a compressed SSH session makes its transcript allocate gigabytes |  |
| [analysis-15](bugs/analysis-15.md) | scp's framing was saved as the file |  |
| [analysis-16](bugs/analysis-16.md) | a machine that lost a handoff still reported its programs (also console-5) | console-5 |
| [analysis-17](bugs/analysis-17.md) | files of a slot's last second got false paths |  |
| [analysis-18](bugs/analysis-18.md) | `top file-hash` omitted written files (also console-4) | console-4 |
| [analysis-19](bugs/analysis-19.md) | sessions of a lost proxy never closed in the Cowrie export |  |
| [analysis-20](bugs/analysis-20.md) | mail inside TLS after a packet splice was in no view |  |
| [archives-1](bugs/archives-1.md) | a snapshot interrupts system calls |  |
| [archives-2](bugs/archives-2.md) | the programs of a restored slot's boot were in no view |  |
| [archives-3](bugs/archives-3.md) | the check of a login locked a visit out |  |
| [archives-4](bugs/archives-4.md) | files of a snapshot or a restore were exported as the attacker's |  |
| [archives-5](bugs/archives-5.md) | an unlogged table and ALTER SYSTEM prevent every archive |  |
| [archives-6](bugs/archives-6.md) | MariaDB's general log showed the flush of a snapshot |  |
| [archives-7](bugs/archives-7.md) | a command at the instant of a snapshot ended its visit |  |
| [archives-8](bugs/archives-8.md) | a login just after a host's crash was closed in spite of its archive |  |
| [archives-9](bugs/archives-9.md) | a snapshot restarted PostgreSQL under a background job |  |
| [audit-1](bugs/audit-1.md) | a login during a host's stop lost a saved visit |  |
| [audit-2](bugs/audit-2.md) | a follower kept a close that the returning proxy had corrected |  |
| [backups-1](bugs/backups-1.md) | a report of a handoff's loser hides the winner's later write |  |
| [backups-2](bugs/backups-2.md) | a transcript omits a write that restores an earlier content |  |
| [backups-3](bugs/backups-3.md) | `export files` without IDs omits the recorded files of cheap sessions |  |
| [backups-4](bugs/backups-4.md) | a resumed export with `--until AGE` skips sessions |  |
| [backups-5](bugs/backups-5.md) | a rotated name such as `cowrie.1.json.gz` repeats events after a power loss |  |
| [backups-6](bugs/backups-6.md) | `--offline` fails on a complete download of the archive |  |
| [batches-1](bugs/batches-1.md) | a script stalled while its target replayed an earlier `sleep` |  |
| [boot-id](bugs/boot-id.md) | every slot showed its real host's `boot_id` |  |
| [bounds-1](bugs/bounds-1.md) | a failover after a canceled INSERT changed a committed row's id |  |
| [bounds-2](bugs/bounds-2.md) | one slow Redis command prevented a later failover |  |
| [bounds-3](bugs/bounds-3.md) | a damaged page without events discarded the whole spool |  |
| [bounds-4](bugs/bounds-4.md) | damage to the freelist of an open spool stopped all later events |  |
| [bounds-5](bugs/bounds-5.md) | without `read_only`, a source's second connection closes its first |  |
| [bounds-6](bugs/bounds-6.md) | the log names another command than the up arrow ran |  |
| [bounds-7](bugs/bounds-7.md) | a copytruncate after a crash repeated a Cowrie file's first page |  |
| [cancel-failover](bugs/cancel-failover.md) | a PostgreSQL session that had canceled a statement could not fail over |  |
| [capture-1](bugs/capture-1.md) | copies on a failed disk were never repaired |  |
| [capture-2](bugs/capture-2.md) | an old disk overwrote complete archived segments |  |
| [capture-3](bugs/capture-3.md) | nodes that had not read the archive counted as having answered |  |
| [capture-4](bugs/capture-4.md) | adopted segments got no second holder |  |
| [capture-5](bugs/capture-5.md) | running readers missed added capture nodes (also operator-6) | operator-6 |
| [capture-6](bugs/capture-6.md) | the read that found both copies damaged exited with 0 |  |
| [capture-7](bugs/capture-7.md) | a deleted open segment kept acknowledging writes |  |
| [capture-8](bugs/capture-8.md) | one byte of the seek table lost a whole segment |  |
| [capture-9](bugs/capture-9.md) | offline reads omitted unavailable records with status 0 |  |
| [capture-10](bugs/capture-10.md) | a fragmented inventory stopped repair |  |
| [capture-11](bugs/capture-11.md) | a transient read error gave a short result or a lasting loss |  |
| [capture-12](bugs/capture-12.md) | a full volume prevented eviction |  |
| [capture-13](bugs/capture-13.md) | batches that expired on removed nodes were reported as lost |  |
| [capture-14](bugs/capture-14.md) | the lost end of a session was not marked |  |
| [capture-15](bugs/capture-15.md) | a second `capture retire` stopped all replies (also operator-20) | operator-20 |
| [capture-16](bugs/capture-16.md) | archived records counted as lost |  |
| [cell-erased](bugs/cell-erased.md) | the loss of all disks of a cell can go unreported |  |
| [cell-merge](bugs/cell-merge.md) | exports repeated uploads after cells were merged |  |
| [cell-move-files](bugs/cell-move-files.md) | a visit's files stay with its former owners |  |
| [cell-stale-proxy](bugs/cell-stale-proxy.md) | a restarted proxy asks the owners of before a change |  |
| [changelog-1](bugs/changelog-1.md) | a mapped write to a file of the image was in no record |  |
| [changelog-2](bugs/changelog-2.md) | the rows of a locked MyISAM table in the database `mysql` vanished |  |
| [changelog-3](bugs/changelog-3.md) | writes by `sendfile` and `splice` were in no record |  |
| [changelog-4](bugs/changelog-4.md) | an empty MyISAM or Aria table kept a busy visit dirty |  |
| [changelog-5](bugs/changelog-5.md) | each output waits while a large file is hashed |  |
| [changelog-6](bugs/changelog-6.md) | a busy visit that had fallen back stayed dirty, and was lost with its host |  |
| [changes-1](bugs/changes-1.md) | `config apply` destroyed slots that had the only copy of a visit's writes |  |
| [changes-2](bugs/changes-2.md) | removing a protocol from a full machine closed the visits in its slots |  |
| [changes-3](bugs/changes-3.md) | the connections of a removed proxy hung |  |
| [channels-1](bugs/channels-1.md) | a risky multi-line command on stdin delivers its giveaway |  |
| [channels-2](bugs/channels-2.md) | PostgreSQL's Flush stalls a vote, and the rows then escape it |  |
| [channels-3](bugs/channels-3.md) | after a finished background job, all voters diverge |  |
| [channels-4](bugs/channels-4.md) | a long PostgreSQL pipeline spins a proxy's core |  |
| [channels-5](bugs/channels-5.md) | each line of a risky here-document is paced and voted on |  |
| [channels-6](bugs/channels-6.md) | a PostgreSQL replication login gets an invented error |  |
| [channels-8](bugs/channels-8.md) | a reader that pauses for 60 s gets a truncated reply |  |
| [channels-9](bugs/channels-9.md) | giveaway rules miss files that SFTP or scp reads |  |
| [channels-10](bugs/channels-10.md) | one source spent a host's recording budget |  |
| [channels-11](bugs/channels-11.md) | reconnecting reset a source's low-space rate limit |  |
| [clients-1](bugs/clients-1.md) | a committed row holds another UUID than the client inserted (also clients-14) | clients-14 |
| [clients-2](bugs/clients-2.md) | KILL returns OK whatever the server does (also clients-3, clients-11) | clients-3, clients-11 |
| [clients-4](bugs/clients-4.md) | a completed cancel aborts the next statement (also journal-34) | journal-34 |
| [clients-5](bugs/clients-5.md) | the MySQL emulator ignores session state (also clients-6, clients-9) | clients-6, clients-9 |
| [clients-7](bugs/clients-7.md) | after a handoff, returned OIDs do not name the committed objects |  |
| [clients-8](bugs/clients-8.md) | now() changes inside one PostgreSQL transaction |  |
| [clients-10](bugs/clients-10.md) | a transaction that the server rolled back runs again and commits (also visits-11) | visits-11 |
| [clients-12](bugs/clients-12.md) | logins ignore what a visit did to its accounts (also clients-15, visits-6, visits-10) | clients-15, visits-6, visits-10 |
| [clients-13](bugs/clients-13.md) | a failover changes a row of a large statement |  |
| [clients-16](bugs/clients-16.md) | a failover rolls an S7 clock back |  |
| [clients-18](bugs/clients-18.md) | a refused Modbus write takes effect |  |
| [clients-19](bugs/clients-19.md) | the SMTP emulator accepts repeated parameters |  |
| [clientside-1](bugs/clientside-1.md) | a failover changed now() inside a PostgreSQL transaction |  |
| [clientside-2](bugs/clientside-2.md) | a slot ignored an account's login shell |  |
| [clientside-3](bugs/clientside-3.md) | a terminal that ends on an emulator leaves no history file |  |
| [clientside-4](bugs/clientside-4.md) | after an SFTP packet of an unknown type, an EOF never ended the channel |  |
| [clientside-5](bugs/clientside-5.md) | the up arrow lost a confirmed write, and prevented every handoff |  |
| [clientside-6](bugs/clientside-6.md) | `cd` and then `env` prevented every handoff |  |
| [clientside-7](bugs/clientside-7.md) | six rare inputs got an inexact reply and prevented the handoff |  |
| [close-reason](bugs/close-reason.md) | a close reported lost writes that still existed |  |
| [closes-1](bugs/closes-1.md) | after a stop without the capture log, the backup resumed closed sessions |  |
| [commits-1](bugs/commits-1.md) | stopping a proxy closed sessions that a kill would have kept |  |
| [commits-2](bugs/commits-2.md) | a takeover closed a session in the middle of a large reply |  |
| [commits-3](bugs/commits-3.md) | attempts at a packet splice left SMTP sessions with TLS without a checkpoint |  |
| [commits-4](bugs/commits-4.md) | a session that changed proxy forgot its rules |  |
| [commits-5](bugs/commits-5.md) | a session that was taken over while idle got no archive |  |
| [commits-6](bugs/commits-6.md) | a moved session with a closed window stalled when its client read again |  |
| [commits-7](bugs/commits-7.md) | a stop or kill truncated a session's last reply |  |
| [commits-8](bugs/commits-8.md) | a silent Modbus connection waited for its paused former proxy |  |
| [commits-lead](bugs/commits-lead.md) | a takeover wrote stale bytes into an SFTP upload |  |
| [connectors-1](bugs/connectors-1.md) | a failover repeats a session's writes on the third-party server that already has them |  |
| [connectors-2](bugs/connectors-2.md) | a rolling restart of the agents forgets the password that `any_password` has accepted |  |
| [connectors-3](bugs/connectors-3.md) | after a packet splice, SMTP rejects the password that `any_password` has accepted |  |
| [connectors-4](bugs/connectors-4.md) | a handoff ignores what earlier connections read, so a key that was seen to expire returns |  |
| [connectors-5](bugs/connectors-5.md) | a handoff loses a generic request that its framing has not ended |  |
| [connectors-6](bugs/connectors-6.md) | the connections of a relayed raw visit reach different servers |  |
| [connectors-7](bugs/connectors-7.md) | with `--real`, each SMTP handoff logs the slot's own `main.cf` as the session's file |  |
| [connectors-8](bugs/connectors-8.md) | with `--real`, queue ids lose four digits at the handoff |  |
| [connectors-9](bugs/connectors-9.md) | a local `psql` rejects the password of the latest login if that was on an emulator |  |
| [connectors-10](bugs/connectors-10.md) | two voters of a session write on one third-party server |  |
| [connectors-11](bugs/connectors-11.md) | further voters replay a session's writes on third-party servers that already have them |  |
| [console-1](bugs/console-1.md) | the overview understated handoff stalls |  |
| [console-2](bugs/console-2.md) | a dead switch process was shown as a certain outage |  |
| [console-3](bugs/console-3.md) | an escalation leaves no trace |  |
| [console-6](bugs/console-6.md) | mistakes in a console address were not named |  |
| [console-7](bugs/console-7.md) | a trigger's programs include those of the replayed login |  |
| [console-8](bugs/console-8.md) | `scp -O a.txt HOST:/tmp/b.txt` is shown as `/tmp/b.txt/a.txt` |  |
| [console-9](bugs/console-9.md) | "Uploaded files" lists files that programs wrote |  |
| [console-10](bugs/console-10.md) | live pages go stale without saying so |  |
| [console-11](bugs/console-11.md) | an abort group's example opens an earlier abort |  |
| [console-12](bugs/console-12.md) | a failed escalation takes 10 s and names no cause |  |
| [console-13](bugs/console-13.md) | an outdated link signs out the other tabs |  |
| [console-14](bugs/console-14.md) | a long stall, a rejected user and a result's later pages are unreadable |  |
| [console-15](bugs/console-15.md) | the console trimmed values in which white space counts |  |
| [console-16](bugs/console-16.md) | payloads and campaigns had no second page |  |
| [console-17](bugs/console-17.md) | a filter on a hash listed all files of its sessions |  |
| [console-19](bugs/console-19.md) | the first page called an unknown list empty |  |
| [console-20](bugs/console-20.md) | a campaign's links dropped the filters |  |
| [console-22](bugs/console-22.md) | an old list had no sign of its age |  |
| [console-23](bugs/console-23.md) | a misspelt protocol in an exclusion selected every session |  |
| [console-24](bugs/console-24.md) | the way back from a backtest's example lost the results |  |
| [core-1](bugs/core-1.md) | a cell that loses its decoys of one protocol fails that protocol for all its shards |  |
| [core-2](bugs/core-2.md) | a spliced client never gets a pending reply after its switch is lost |  |
| [core-3](bugs/core-3.md) | an `escalate: true` giveaway is sent if it spans two reads |  |
| [core-4](bugs/core-4.md) | a stale conntrack entry resets a later connection with the same ports |  |
| [core-5](bugs/core-5.md) | a reply is dropped or silently truncated 10 s after the client's half-close |  |
| [core-6](bugs/core-6.md) | busy spliced sessions are evicted as idle |  |
| [core-8](bugs/core-8.md) | `visit_owner_recovering` stays 1 on every agent of a cell |  |
| [credits-1](bugs/credits-1.md) | a channel that waited for its reader deadlocks every later replay |  |
| [credits-2](bugs/credits-2.md) | a replay does not block a program that the primary blocked |  |
| [credits-3](bugs/credits-3.md) | an aborted output or download prevents every later handoff (also credits-5) |  |
| [credits-4](bugs/credits-4.md) | `ssh HOST COMMAND | less` never ends after `q` |  |
| [credits-5](bugs/credits-5.md) | a write whose long output is cut off loses the visit |  |
| [credits-6](bugs/credits-6.md) | a key that forces `internal-sftp` with arguments gets no SFTP |  |
| [credits-7](bugs/credits-7.md) | psycopg's pipeline hangs over TLS |  |
| [directory-time](bugs/directory-time.md) | a scan of a busy PostgreSQL sometimes failed |  |
| [disk-health](bugs/disk-health.md) | `health` missed failed disks, and a failed cache of the settings stayed old |  |
| [drain-download-1](bugs/drain-download-1.md) | a stalled download ended after a drain had moved it |  |
| [drivers-1](bugs/drivers-1.md) | an upload on stdin is named after the command's first redirection |  |
| [drivers-2](bugs/drivers-2.md) | a handoff changes the node and clock sequence of MariaDB's `uuid()` |  |
| [drivers-3](bugs/drivers-3.md) | `backend_start` is the time of the replay, not of the login |  |
| [drivers-4](bugs/drivers-4.md) | a temporary table named `text` prevented the handoff |  |
| [drivers-5](bugs/drivers-5.md) | Ctrl-C in a redirected brace group changed the file in a replay |  |
| [drivers-6](bugs/drivers-6.md) | a copy sends Ctrl-C before a `cd` that follows slow programs and a second sleep |  |
| [drivers-7](bugs/drivers-7.md) | on an overloaded host, a replayed Ctrl-C discards a line that `cat` had written |  |
| [echoes-1](bugs/echoes-1.md) | a replay runs a pasted line that the emulator skipped after Ctrl-C |  |
| [echoes-2](bugs/echoes-2.md) | an interrupted condition can close its session |  |
| [echoes-3](bugs/echoes-3.md) | a refusal hides the only logged copy of an earlier file |  |
| [erased-fences](bugs/erased-fences.md) | an erased capture node forgot its fences |  |
| [exports-1](bugs/exports-1.md) | the loser of a handoff repeated a file that had two versions |  |
| [exports-2](bugs/exports-2.md) | a rotated Cowrie file from `pzstd` was not read |  |
| [failover-times-1](bugs/failover-times-1.md) | a pause of a full host changed file times |  |
| [faultrun-1](bugs/faultrun-1.md) | a second move resets a session in another connection's slot |  |
| [faultrun-2](bugs/faultrun-2.md) | sessions that began in a partial partition stayed open after their reset |  |
| [faultrun-3](bugs/faultrun-3.md) | a stored `$RANDOM` of a login shell without a terminal changes |  |
| [faultrun-4](bugs/faultrun-4.md) | a copy rejects an scp upload after a stored volatile value |  |
| [faultrun-5](bugs/faultrun-5.md) | a late handoff changes a stored time that was read back |  |
| [faultrun-6](bugs/faultrun-6.md) | a former owner closed the leases of sessions that were just taken over |  |
| [faultrun-7](bugs/faultrun-7.md) | with a real sshd, a stored `$RANDOM` or `$$` changes |  |
| [faultrun-8](bugs/faultrun-8.md) | an agent's decoys stay drained after every drain is undone |  |
| [faultrun-9](bugs/faultrun-9.md) | a late handoff changes a stored `$RANDOM` |  |
| [fences-1](bugs/fences-1.md) | a takeover repeated programs in transcripts and exports |  |
| [fences-2](bugs/fences-2.md) | a proxy that resumed during its takeover lost sessions and an executed command |  |
| [fences-3](bugs/fences-3.md) | a session that returned to a proxy sent through that proxy's old switch |  |
| [fences-4](bugs/fences-4.md) | a stopping former owner closed moved sessions through a stopped switch |  |
| [fences-5](bugs/fences-5.md) | a follower and a later export disagree on a close |  |
| [fences-6](bugs/fences-6.md) | pauses of a proxy and an agent closed idle sessions |  |
| [fences-7](bugs/fences-7.md) | a short pause closed a busy session and voided its command |  |
| [field-1](bugs/field-1.md) | the field workload collapses with the shipped defaults |  |
| [field-2](bugs/field-2.md) | the checker rejects a handoff that precedes the first primary |  |
| [fin-during-write](bugs/fin-during-write.md) | a FIN during a reply drops pipelined SFTP writes |  |
| [final-1](bugs/final-1.md) | a follower keeps the early time of a close that late records have moved |  |
| [fins-1](bugs/fins-1.md) | an upload on stdin is misnamed after `set -e;`, or by `cp /dev/stdin` |  |
| [fleet-1](bugs/fleet-1.md) | some terminal types prevent every handoff |  |
| [fleet-2](bugs/fleet-2.md) | removing log files in a shell took PostgreSQL down |  |
| [fleet-3](bugs/fleet-3.md) | an attempt at the sinkhole's connection limit has no event |  |
| [fleet-4](bugs/fleet-4.md) | the egress of a forward that escalates is hidden as a replay's |  |
| [fleet-5](bugs/fleet-5.md) | a long line that arrives in pieces prevents the handoff |  |
| [fleet-7](bugs/fleet-7.md) | a slot's mount table lists the CPU counts of other visits |  |
| [fleet-8](bugs/fleet-8.md) | a slot from a database's pool contradicted the visit's earlier shell |  |
| [follow-1](bugs/follow-1.md) | a connection follows its visit to another decoy than its slot's |  |
| [follower-retraction](bugs/follower-retraction.md) | a follower kept events that a takeover or handoff voided later |  |
| [former-retention](bugs/former-retention.md) | a capture node with unusable credentials applies a removed retention |  |
| [fuzz-1](bugs/fuzz-1.md) | an export of files left a temporary file with keystrokes |  |
| [guards-1](bugs/guards-1.md) | an upload on stdin vanished if its command mentioned sftp-server or scp |  |
| [guards-2](bugs/guards-2.md) | stdin through a terminal was altered and truncated |  |
| [guards-3](bugs/guards-3.md) | URL indicators included the shell text after them |  |
| [guards-4](bugs/guards-4.md) | a role's default settings locked its visit out |  |
| [guards-5](bugs/guards-5.md) | erased controllers keep a revoked operator's change |  |
| [guest-clock](bugs/guest-clock.md) | an external machine's clock can be ahead |  |
| [guest-panic](bugs/guest-panic.md) | a corrupt snapshot makes a guest panic or hang after every reset |  |
| [guest-start](bugs/guest-start.md) | a guest never becomes ready |  |
| [handoff-2](bugs/handoff-2.md) | Ctrl-C undoes the finished part of a command |  |
| [handoff-3](bugs/handoff-3.md) | after `sleep 8`, unsupported commands fail for good | visits-7 |
| [handoff-4](bugs/handoff-4.md) | unread stdin closes the connection |  |
| [handoff-5](bugs/handoff-5.md) | unread stdin on one channel blocks the others |  |
| [handoff-6](bugs/handoff-6.md) | bulk output starves other channels |  |
| [handoff-7](bugs/handoff-7.md) | a command that is running at the disconnect never takes effect | protocols-8, protocols-11 |
| [handoff-8](bugs/handoff-8.md) | the shell emulator invents results (also handoff-14) | handoff-14 |
| [handoff-9](bugs/handoff-9.md) | a long script outruns its follower |  |
| [handoff-10](bugs/handoff-10.md) | Ctrl-C on a command that prints prevents the handoff |  |
| [handoff-11](bugs/handoff-11.md) | the end of an SFTP channel hangs the connection |  |
| [handoff-12](bugs/handoff-12.md) | a failover after a finished job closes the session |  |
| [handoff-13](bugs/handoff-13.md) | a refused command takes effect in the visit's slot |  |
| [handoff-15](bugs/handoff-15.md) | plain use of a terminal prevents every handoff |  |
| [handoff-16](bugs/handoff-16.md) | a failover reorders writes and changes stored values |  |
| [handoff-17](bugs/handoff-17.md) | on a terminal, a multi-line risky command delivers its giveaway |  |
| [handoff-18](bugs/handoff-18.md) | rules see no stdin line of `cd /tmp && bash` |  |
| [handoff-19](bugs/handoff-19.md) | with `--real`, a counter is translated as a PID |  |
| [handoff-20](bugs/handoff-20.md) | two plain scp transfers prevent every handoff |  |
| [handoff-21](bugs/handoff-21.md) | the body of a refused here-document runs as commands |  |
| [harmless-inputs](bugs/harmless-inputs.md) | harmless inputs prevent or delay the handoffs of a third-party visit |  |
| [header-check](bugs/header-check.md) | the header check rejected three kinds of correct segment |  |
| [health-leads](bugs/health-leads.md) | `health` and `config apply` passed in three states that put records or sessions at risk |  |
| [histfile-1](bugs/histfile-1.md) | Up across two equal saved lines prevented every handoff |  |
| [histfile-3](bugs/histfile-3.md) | Up, Ctrl-U and Down prevented every handoff |  |
| [histfile-4](bugs/histfile-4.md) | on a dumb terminal, Up from a long line to a short one prevented every handoff |  |
| [histfile-5](bugs/histfile-5.md) | a second terminal's Up logs a command that has not run |  |
| [histfile-6](bugs/histfile-6.md) | HISTFILESIZE truncated the history file only in the slot (also histfile-2) |  |
| [histfile-7](bugs/histfile-7.md) | a saved line with a Tab changed a write while no slot was free |  |
| [history2-1](bugs/history2-1.md) | a takeover resumes sessions that have already closed |  |
| [history2-2](bugs/history2-2.md) | an edited terminal line after a stored date lost all writes of the visit |  |
| [history-1](bugs/history-1.md) | a copy reorders writes |  |
| [history-4](bugs/history-4.md) | clients hang if their proxy restarts while the switch's process is down |  |
| [history-6](bugs/history-6.md) | a returning proxy made the agent destroy a moved session's slot |  |
| [history-8](bugs/history-8.md) | clients hang if no proxy answers in the 2.2 s after their proxy's death |  |
| [history-9](bugs/history-9.md) | drain --wait returns while writes exist only in that proxy |  |
| [history-10](bugs/history-10.md) | a copy cuts a slow script short |  |
| [hook-deadlock](bugs/hook-deadlock.md) | a slot's first connection hangs while a program lists processes |  |
| [host-restart](bugs/host-restart.md) | logins were closed while their full host restarted |  |
| [index-version-4](bugs/index-version-4.md) | an upgrade left the index of version 4 behind |  |
| [interrupts-1](bugs/interrupts-1.md) | a copy sent Ctrl-C before a slow command's `cd` |  |
| [interrupts-2](bugs/interrupts-2.md) | a replay sends Ctrl-C too early, or misses a loop | interrupts-3 |
| [journal-3](bugs/journal-3.md) | two acknowledged writes of a split visit raced |  |
| [journal-4](bugs/journal-4.md) | confirmed writes can fail to reach any slot |  |
| [journal-5](bugs/journal-5.md) | a lost slot is replayed into other state |  |
| [journal-6](bugs/journal-6.md) | one partition closes a session |  |
| [journal-7](bugs/journal-7.md) | a paused proxy's sessions stall for 30 s |  |
| [journal-9](bugs/journal-9.md) | sessions stall for 30 s when a full host is paused or loses power |  |
| [journal-10](bugs/journal-10.md) | clients that had changed proxy hung instead of being reset |  |
| [journal-11](bugs/journal-11.md) | one refusal prevents every later handoff |  |
| [journal-12](bugs/journal-12.md) | an idle session was closed while other decoys had room |  |
| [journal-13](bugs/journal-13.md) | a stalled proxy sends a giveaway |  |
| [journal-15](bugs/journal-15.md) | a vote without voters sends the giveaway at once |  |
| [journal-17](bugs/journal-17.md) | a failover closes a session after a script's volatile output or type-ahead |  |
| [journal-18](bugs/journal-18.md) | a second silent capture machine prevents a takeover |  |
| [journal-20](bugs/journal-20.md) | after a takeover, a session with over 1 MiB is never handed off |  |
| [journal-21](bugs/journal-21.md) | a successor replies before lost copies are repaired |  |
| [journal-24](bugs/journal-24.md) | QEMU can read the key of an agent that is not root |  |
| [journal-25](bugs/journal-25.md) | a stolen controller certificate cannot be revoked |  |
| [journal-26](bugs/journal-26.md) | kernel buffers exceed a slot's memory limit |  |
| [journal-31](bugs/journal-31.md) | an uploaded script misses an earlier temporary directory |  |
| [journal-33](bugs/journal-33.md) | a handoff changes an access time |  |
| [journal-35](bugs/journal-35.md) | an unread SSH channel is truncated and killed |  |
| [journal-36](bugs/journal-36.md) | a filtered clock prevents every handoff |  |
| [journal-37](bugs/journal-37.md) | a script with an identifier and over 1 MiB of output is not handed off |  |
| [journal-38](bugs/journal-38.md) | full hosts with different kernels made handoffs fail |  |
| [journal-40](bugs/journal-40.md) | evidence other than input can be lost |  |
| [journal-41](bugs/journal-41.md) | a SACK block acknowledged bytes that were not logged |  |
| [journal-42](bugs/journal-42.md) | raising a decoy's `session_limit` ended its sessions |  |
| [journal-45](bugs/journal-45.md) | established sessions that became busy stalled others |  |
| [journal-48](bugs/journal-48.md) | handshakes time out on a proxy that is computing its RSA keys |  |
| [journal-50](bugs/journal-50.md) | valid actions fail or do nothing |  |
| [journal-51](bugs/journal-51.md) | analysts' results can be wrong or incomplete |  |
| [journal-52](bugs/journal-52.md) | root could not raise `ulimit -n` |  |
| [journal-53](bugs/journal-53.md) | a hang fails no run of the checker |  |
| [journal-54](bugs/journal-54.md) | the vote check leaves doubtful votes undecided |  |
| [journal-55](bugs/journal-55.md) | blind spots of the checker |  |
| [journal-56](bugs/journal-56.md) | the suites switch shipped defaults off |  |
| [journal-57](bugs/journal-57.md) | tests were narrowed |  |
| [journal-58](bugs/journal-58.md) | the generator reports a write to a closed terminal as malformed output |  |
| [journal-59](bugs/journal-59.md) | the reducer drops connections that are far behind schedule |  |
| [journal-60](bugs/journal-60.md) | tests that fail now and then |  |
| [journal-70](bugs/journal-70.md) | events are silently lost for 30 s after an agent's restart |  |
| [known-1](bugs/known-1.md) | a visit silently started over after a restart or the loss of its slot | journal-2 |
| [known-2](bugs/known-2.md) | departed visits were reset although slots were free |  |
| [known-3](bugs/known-3.md) | a file gets the modification time of its replay |  |
| [known-4](bugs/known-4.md) | a giveaway after a reply's first 10 ms is delivered | journal-14 |
| [large-slot](bugs/large-slot.md) | an evicted slot was destroyed although its host had space for it |  |
| [last-1](bugs/last-1.md) | a typed non-ASCII key changes a write or blocks later logins |  |
| [last-2](bugs/last-2.md) | a here-document that is typed ahead on a dumb terminal blocks later logins |  |
| [late-archive](bugs/late-archive.md) | a departed visit had no archive after 11 s |  |
| [late-suspension](bugs/late-suspension.md) | the failure of an earlier suspension destroyed a slot |  |
| [ledger-1](bugs/ledger-1.md) | a Cowrie export named a session's last proxy for all its events |  |
| [limits-2](bugs/limits-2.md) | a database's slot with a nearly full disk got an archive that no host could restore |  |
| [limits-3](bugs/limits-3.md) | four slow snapshots stopped all archives of their host |  |
| [limits-4](bugs/limits-4.md) | load removed every standby |  |
| [limits-5](bugs/limits-5.md) | many small writes on an emulator stalled each login, and prevented the visit's handoffs |  |
| [limits-6](bugs/limits-6.md) | a snapshot crashed a PostgreSQL with a full disk, and logins were told that their password was wrong |  |
| [limits-7](bugs/limits-7.md) | admitted uploads got no reply for up to 35 s |  |
| [limits-8](bugs/limits-8.md) | archives took the space that owners reserve for small visits |  |
| [login-1](bugs/login-1.md) | `passwd` and `su` rejected the persona's passwords |  |
| [login-loss](bugs/login-loss.md) | a session is reset just after its login was confirmed |  |
| [login-rules](bugs/login-rules.md) | a timeout of a login's check admitted the credential |  |
| [lost-transcript](bugs/lost-transcript.md) | a moved session with a long transcript panicked a second later |  |
| [machineloss-1](bugs/machineloss-1.md) | a returning proxy closes the slots of sessions that were taken over |  |
| [machines-0](bugs/machines-0.md) | with its table deleted, a stopped agent's machine reflects a decoy's bytes | journal-23 |
| [machines-1](bugs/machines-1.md) | a bridged link is brought down only once |  |
| [machines-2](bugs/machines-2.md) | with the default `port`, an external machine is reset for ever |  |
| [machines-3](bugs/machines-3.md) | `persona learn` changes and drops the machine's own table `sample` |  |
| [machines-4](bugs/machines-4.md) | libvirt domains that keep files or have another network device are accepted |  |
| [machines-5](bugs/machines-5.md) | a disconnect during a command cost a visit its files on a real sshd |  |
| [machines-6](bugs/machines-6.md) | one escalation reset four whole machines |  |
| [machines-7](bugs/machines-7.md) | a command whose channel the real sshd refuses never ends |  |
| [machines-8](bugs/machines-8.md) | a dead external machine with a retained visit was not reset |  |
| [machines-9](bugs/machines-9.md) | a whole guest reports 8 GB but has 2 GiB |  |
| [machines-10](bugs/machines-10.md) | a visit that replaced sshd's settings could not log in again |  |
| [machines-11](bugs/machines-11.md) | a slot whose process 1 had died locked its visit out |  |
| [machines-12](bugs/machines-12.md) | the learner has no timeout while it opens a slot |  |
| [manual-1](bugs/manual-1.md) | a disk that returned after `accept-loss` left an upload out of exports |  |
| [manual-2](bugs/manual-2.md) | a raised `return_ttl` did not apply to departed visits |  |
| [manual-3](bugs/manual-3.md) | after an upgrade, an earlier SSH persona prevented handoffs |  |
| [metakeys-1](bugs/metakeys-1.md) | a stalled command beside a terminal ended the copies of a session |  |
| [metakeys-2](bugs/metakeys-2.md) | printed text was taken for a continuation prompt | metakeys-3 |
| [migration-1](bugs/migration-1.md) | a migration restarts the timeout of a waiting connection |  |
| [old-record-1](bugs/old-record-1.md) | a copy from during a controller's connection rolled its visit back |  |
| [operate-1](bugs/operate-1.md) | a full host's restored directory rolled visits back |  |
| [operate-2](bugs/operate-2.md) | controllers on backups lost later changes for good |  |
| [operate-3](bugs/operate-3.md) | an upload that paused for 15 minutes stayed partial |  |
| [operate-4](bugs/operate-4.md) | a replaced capture node served the log to a revoked analyst |  |
| [operate-5](bugs/operate-5.md) | an export during a loss skipped or mislabelled surviving events for good |  |
| [operator-1](bugs/operator-1.md) | any `drain` destroys the slots of hosts that have `protocols: []` |  |
| [operator-2](bugs/operator-2.md) | a new `sinkhole_directory` destroys every slot |  |
| [operator-3](bugs/operator-3.md) | an agent's `metrics_port` resets the sessions on its full machines |  |
| [operator-4](bugs/operator-4.md) | new `machine` labels of capture nodes stop all replies |  |
| [operator-5](bugs/operator-5.md) | a refused change of `return_ttl` was stored and used |  |
| [operator-7](bugs/operator-7.md) | the documented restore of controllers loses settings | operator-8, operator-9, operator-16 |
| [operator-10](bugs/operator-10.md) | `persona learn --update` drops a login setting and accounts |  |
| [operator-11](bugs/operator-11.md) | `init` overwrites `ca.key` |  |
| [operator-12](bugs/operator-12.md) | the upgrade changes an address's host name and boot time |  |
| [operator-13](bugs/operator-13.md) | added agents made returning visitors lose their files |  |
| [operator-14](bugs/operator-14.md) | controllers wait without end for a controller that was removed |  |
| [operator-15](bugs/operator-15.md) | a revoked capture node kept receiving records |  |
| [operator-17](bugs/operator-17.md) | `health` passes while no session is served |  |
| [operator-18](bugs/operator-18.md) | `lab up` with fewer capture nodes makes part of the log unreadable |  |
| [operator-19](bugs/operator-19.md) | `password: !QAZ2wsx` becomes the empty password |  |
| [operator-21](bugs/operator-21.md) | `tunnel_port` is read from the cache, so a later restart cuts all traffic |  |
| [operator-22](bugs/operator-22.md) | a rejected rules file keeps nodes from restarting |  |
| [outages-1](bugs/outages-1.md) | a handoff's `discard` removed the only record of an earlier file |  |
| [outages-2](bugs/outages-2.md) | a failover to a discarded machine revived its events, but not in a follower's file |  |
| [outages-3](bugs/outages-3.md) | a second handoff target recorded a file again |  |
| [outages-4](bugs/outages-4.md) | a follower keeps an upload and a close that late records have changed |  |
| [outdated-checkpoint-test](bugs/outdated-checkpoint-test.md) | a fault test failed when its kill came late |  |
| [outdated-owner](bugs/outdated-owner.md) | after an agent's removal, an owner without the record was a quorum |  |
| [outside-2](bugs/outside-2.md) | a traced program ran during a snapshot, and the archive lacked confirmed files |  |
| [outside-3](bugs/outside-3.md) | after five quick failures, systemd never started the agent again |  |
| [outside-4](bugs/outside-4.md) | the indexer's CPU and I/O weights applied only against other indexers |  |
| [outside-5](bugs/outside-5.md) | a slot's sinkhole misses two ways to send a DNS query |  |
| [outside-6](bugs/outside-6.md) | the sinkhole loses the URL of some requests |  |
| [outside-7](bugs/outside-7.md) | Telnet ignores two options that it has negotiated |  |
| [outside-8](bugs/outside-8.md) | `--asn` found nothing in a GeoIP2 Enterprise file |  |
| [outside-9](bugs/outside-9.md) | an interface with ten addresses was refused with an obscure error |  |
| [overtaken-ack](bugs/overtaken-ack.md) | the header check failed now and then on a busy machine |  |
| [own-takeover](bugs/own-takeover.md) | a reconnection ends a leg that its own client is taking over |  |
| [owner-disks](bugs/owner-disks.md) | a visit started over when most of its owners lost their disks |  |
| [owners-1](bugs/owners-1.md) | two backups resume one session, each on another switch |  |
| [owners-2](bugs/owners-2.md) | a returning switch drops sessions that have moved back |  |
| [owners-3](bugs/owners-3.md) | live sessions are closed with `proxy_lost` |  |
| [owners-4](bugs/owners-4.md) | while a switch is down, a lost proxy machine's idle sessions are reset |  |
| [owners-5](bugs/owners-5.md) | a read skipped batches that were only briefly unreadable |  |
| [owners-6](bugs/owners-6.md) | sessions that a switch resets in a partial partition stay open |  |
| [pasted-here-document](bugs/pasted-here-document.md) | a slot ran the start of an interrupted block |  |
| [pasted-interrupt](bugs/pasted-interrupt.md) | Ctrl-C inside a paste lost the next write |  |
| [paused-handshake](bugs/paused-handshake.md) | a connection without a login waits for its paused proxy |  |
| [paused-input](bugs/paused-input.md) | a write that waited in a paused host had the time of the resumption |  |
| [peak-1](bugs/peak-1.md) | the checker passed lost visits, resets and timeouts |  |
| [peak-2](bugs/peak-2.md) | the share of handoffs within 20 ms left out the wait of the reply |  |
| [peak-3](bugs/peak-3.md) | proxies moved sessions without an overload, and reported none |  |
| [peak-6](bugs/peak-6.md) | the checker once saw the TCP timestamp option appear or disappear |  |
| [peak-8](bugs/peak-8.md) | hundreds of sessions timed out in an overload |  |
| [plainuse-1](bugs/plainuse-1.md) | a short script waited for a stalled target after every batch |  |
| [probe-race](bugs/probe-race.md) | a suspension during the probe of a failed open deleted the slot |  |
| [promises5-1](bugs/promises5-1.md) | during a full host's fault, SSH accepts a replaced password |  |
| [protocols-1](bugs/protocols-1.md) | confirmed SFTP uploads are empty or swapped at the next login |  |
| [protocols-2](bugs/protocols-2.md) | the emulator confirms changes that a slot refuses (also protocols-3) | protocols-3 |
| [protocols-4](bugs/protocols-4.md) | writes on a third-party cheap decoy reach no slot |  |
| [protocols-5](bugs/protocols-5.md) | translation changes a user's data (also protocols-6, protocols-7) | protocols-6 |
| [protocols-7](bugs/protocols-7.md) | a `tar` download names a temporary directory from before the handoff |  |
| [protocols-9](bugs/protocols-9.md) | a channel's close discarded unread stdin |  |
| [protocols-10](bugs/protocols-10.md) | a failover rewrites a versioned table's history |  |
| [protocols-12](bugs/protocols-12.md) | the SMTP emulator judged some messages differently from Postfix |  |
| [public-1](bugs/public-1.md) | a write to /sys shows a read-only mount |  |
| [public-2](bugs/public-2.md) | a default lab shows its host's kernel |  |
| [public-3](bugs/public-3.md) | `cowrie.session.file_download` lacks `url` |  |
| [public-4](bugs/public-4.md) | the sinkhole refused all but three ports |  |
| [public-5](bugs/public-5.md) | a generic reply has the decoy's link address |  |
| [public-6](bugs/public-6.md) | eth0 has carried no packet |  |
| [public-7](bugs/public-7.md) | `cause` had two JSON types in Cowrie events |  |
| [quorum-1](bugs/quorum-1.md) | a crash of the only agent gave the latest visits a fresh machine |  |
| [quorum-2](bugs/quorum-2.md) | an erased owner and the empty third outvoted a visit's record |  |
| [quorum-3](bugs/quorum-3.md) | with two agents, the loss of one and of the witness stops every visit |  |
| [quorum-4](bugs/quorum-4.md) | after a filter with a large stdin and stdout, no handoff succeeded |  |
| [quorum-5](bugs/quorum-5.md) | after an agent was removed, one failure stopped every visit |  |
| [reboots-1](bugs/reboots-1.md) | an agent's restart destroyed visits that its host could suspend |  |
| [reboots-2](bugs/reboots-2.md) | a rebooted database was served without committed rows |  |
| [recheck-1](bugs/recheck-1.md) | a drain soon after a route change reset sessions |  |
| [record2-1](bugs/record2-1.md) | a TIME_WAIT socket on the standby prevented a takeover |  |
| [record2-2](bugs/record2-2.md) | a client that reused its port got no reset when its proxy was lost |  |
| [record2-3](bugs/record2-3.md) | an orderly stop of a proxy stalled writing sessions for 6 s |  |
| [record2-4](bugs/record2-4.md) | a scan of the transcript stalled SQL sessions after each pause |  |
| [record2-6](bugs/record2-6.md) | an orderly stop of a full host with a full disk destroyed its busy visits |  |
| [record-1](bugs/record-1.md) | the second copy after a drain erases the visit |  |
| [record-2](bugs/record-2.md) | the sessions of a killed external decoy closed instead of failing over |  |
| [record-3](bugs/record-3.md) | a half-close truncates slow replies |  |
| [record-4](bugs/record-4.md) | a silent Modbus or S7comm connection cannot move |  |
| [record-5](bugs/record-5.md) | a few sessions that cannot move stop all overload shedding |  |
| [record-6](bugs/record-6.md) | a drain evicts the successor's sessions at `connection_limit` |  |
| [record-7](bugs/record-7.md) | a drain passed a visit's token to a waiting login |  |
| [record-8](bugs/record-8.md) | after 32 failed moves, a takeover resets idle sessions |  |
| [record-9](bugs/record-9.md) | a throttled source's small replies waited behind its downloads |  |
| [record-10](bugs/record-10.md) | a switch that dies during a drain costs the sessions being moved |  |
| [recording-limits](bugs/recording-limits.md) | files past 128 in a second vanish without a count |  |
| [recovery-1](bugs/recovery-1.md) | an index omits sessions that return from the archive |  |
| [recovery-2](bugs/recovery-2.md) | a damaged visits.db stops its node at every start |  |
| [recovery-3](bugs/recovery-3.md) | a proxy with a failed disk confirms uploads and loses them |  |
| [recovery-4](bugs/recovery-4.md) | a slow `reset_command` reset the machine during a later visit |  |
| [recovery-5](bugs/recovery-5.md) | a renamed or bridged decoy interface lets packets leave |  |
| [recovery-6](bugs/recovery-6.md) | sessions cannot move after return_ttl becomes 0s |  |
| [recovery-7](bugs/recovery-7.md) | a filtered follower omits uploads after a rebuild of the index |  |
| [redis-fields](bugs/redis-fields.md) | sets and gauges blocked the handoff of a Redis session |  |
| [refresh-after-test](bugs/refresh-after-test.md) | tests of a removed owner panicked now and then |  |
| [refused-program](bugs/refused-program.md) | the log has a program of a refused command |  |
| [refused-program-2](bugs/refused-program-2.md) | views keep some reports of a refused command |  |
| [release-1](bugs/release-1.md) | a copy sent Ctrl-C one second after a command's output |  |
| [release-2](bugs/release-2.md) | one byte of typed text made a false continuation prompt |  |
| [removed-slot](bugs/removed-slot.md) | an outdated owner blocked every login of a visit |  |
| [repeat-1](bugs/repeat-1.md) | a takeover could hide acknowledged bytes |  |
| [repeated-records](bugs/repeated-records.md) | a retraction also named the record that replaced its original |  |
| [replay-checkpoint](bugs/replay-checkpoint.md) | an idle session is reset by a takeover while its follower replays |  |
| [report-on-stop](bugs/report-on-stop.md) | an orderly stop loses the last reports of files |  |
| [requestlog-1](bugs/requestlog-1.md) | a log of generic requests replayed a wrong history | requestlog-2, requestlog-3, requestlog-4, requestlog-5, requestlog-6 |
| [reservation-1](bugs/reservation-1.md) | a login waits 10 s for a connection of a killed proxy |  |
| [restore-1](bugs/restore-1.md) | a slot without a cron job was not suspended |  |
| [restore-2](bugs/restore-2.md) | a suspension lost or changed a database |  |
| [restore-3](bugs/restore-3.md) | a late replay renames a file whose name has a time |  |
| [restore-4](bugs/restore-4.md) | a stop of the host during a slow query lost the database |  |
| [restore-5](bugs/restore-5.md) | a hung database delayed its host's stop by 120 s |  |
| [restore-6](bugs/restore-6.md) | a restored controller's change overrode a newer one |  |
| [restore-probe](bugs/restore-probe.md) | a failed open destroys a slot that another login is restoring |  |
| [restore-storm](bugs/restore-storm.md) | a login times out while many suspended slots are restored |  |
| [retention-clock](bugs/retention-clock.md) | a retention that was set again deleted nothing |  |
| [retention-copy](bugs/retention-copy.md) | raising the retention left one copy |  |
| [retype-1](bugs/retype-1.md) | Enter inside a retyped line prevented the handoff |  |
| [retype-2](bugs/retype-2.md) | a typed-ahead line with Ctrl-D stored a wrong write |  |
| [retype-3](bugs/retype-3.md) | a typed-ahead Tab prevents the handoff |  |
| [retype-4](bugs/retype-4.md) | type-ahead on a dumb terminal made the next login hang |  |
| [retype-5](bugs/retype-5.md) | a typed-ahead paste with a refused command made the next login hang |  |
| [reunion-2](bugs/reunion-2.md) | a short fault during a joint replay closes healthy connections |  |
| [reused-tuple](bugs/reused-tuple.md) | `TestGate` intermittently could not bind its port |  |
| [review2-1](bugs/review2-1.md) | the echo of the key 1 waited 250 ms on a third-party Telnet decoy |  |
| [review2-2](bugs/review2-2.md) | a handoff did not verify what a writing connection had read before its write |  |
| [review2-4](bugs/review2-4.md) | a Telnet client that had refused echo lost output that repeated its line |  |
| [review2-5](bugs/review2-5.md) | a source that retried stayed refused after its third-party server had restarted |  |
| [review2-6](bugs/review2-6.md) | a giveaway that was split after a tab was delivered |  |
| [revisit-1](bugs/revisit-1.md) | a refused terminal line makes the visit lose its writes | revisit-3 |
| [revisit-2](bugs/revisit-2.md) | a copy changes a value that the attacker has read back |  |
| [revisit-4](bugs/revisit-4.md) | a full SQL server reported the right password as wrong |  |
| [revisit-5](bugs/revisit-5.md) | a written visit was evicted while another decoy kept unwritten ones |  |
| [revoke-1](bugs/revoke-1.md) | after an agent's removal, an expired visit waited for a failed minority owner |  |
| [revoke-2](bugs/revoke-2.md) | adding a capture node stalled every open session, although two other machines answered |  |
| [revoke-3](bugs/revoke-3.md) | a controller backup from before an erasure overwrote newer settings |  |
| [revoke-4](bugs/revoke-4.md) | a drain or `rules apply` revived expired former owners, and all logins stalled |  |
| [revoke-5](bugs/revoke-5.md) | an export during a loss omitted uploads for good |  |
| [revoked-release](bugs/revoked-release.md) | the loss of restored batches was not reported |  |
| [rolling-1](bugs/rolling-1.md) | a node that was upgraded after the controllers kept the earlier owners of visits |  |
| [rolling-2](bugs/rolling-2.md) | a drain and `config apply` ended visits that the agent did not know |  |
| [rolling-3](bugs/rolling-3.md) | `health` never passed with a protocol that only cheap servers have |  |
| [rolling-4](bugs/rolling-4.md) | a visit expired under a login that waited for its owners |  |
| [rs-2](bugs/rs-2.md) | naming `su` logged a write of `/etc/shadow`, and changed its time |  |
| [rs-4](bugs/rs-4.md) | a client whose segments were fragmented could not log in |  |
| [rs-5](bugs/rs-5.md) | a window change beside typed keys prevents the handoff |  |
| [rs-6](bugs/rs-6.md) | the first logins of a new deployment waited for up to 4 s |  |
| [rv-1](bugs/rv-1.md) | a pause of a host replaced a working database by an archive in which it stayed down |  |
| [rv-2](bugs/rv-2.md) | a snapshot prolonged `pg_sleep` |  |
| [rv-3](bugs/rv-3.md) | beside an idle connection, a login waited 30 s for a lost host |  |
| [rv-4](bugs/rv-4.md) | after the owners' disks had been full, a departed visit waited up to a minute for its archive |  |
| [saved-servers-1](bugs/saved-servers-1.md) | a removed program emptied tables at a restore, and a hanging server prevented the restore |  |
| [saved-servers-2](bugs/saved-servers-2.md) | the timeout of a snapshot, or of its connection to a database, destroyed the slot |  |
| [scp-directories](bugs/scp-directories.md) | the names of `scp -r` uploads lacked their directories |  |
| [screen-height](bugs/screen-height.md) | a long line that ends at the right edge prevented every handoff |  |
| [second-cluster](bugs/second-cluster.md) | an erased first controller with its original file founds a second cluster, which misses revocations and drains |  |
| [services-1](bugs/services-1.md) | the start of a database shows in `ps` |  |
| [services-2](bugs/services-2.md) | local clients of a database are not checked against the persona's passwords |  |
| [services-3](bugs/services-3.md) | `systemctl` does not control the databases |  |
| [services-4](bugs/services-4.md) | a login to a database depends on the slot's client program |  |
| [services-5](bugs/services-5.md) | a shell that overlapped a database connection was closed after a shortage of slots |  |
| [shells-1](bugs/shells-1.md) | after one overlap, every later write of a generic visit is dropped |  |
| [shells-2](bugs/shells-2.md) | a command right after Ctrl-C is confirmed, and the next login lacks its write |  |
| [shells-3](bugs/shells-3.md) | Ctrl-C twice locks the visit out |  |
| [shells-4](bugs/shells-4.md) | Ctrl-S during a drain locked the visit out |  |
| [shells-5](bugs/shells-5.md) | an edited line with a Tab was not retyped |  |
| [shells-6](bugs/shells-6.md) | a retyped line's control characters acted as editing keys |  |
| [shells-7](bugs/shells-7.md) | Ctrl-U in `cat >> f` gave the next login another file |  |
| [shells-8](bugs/shells-8.md) | a pasted ESC changed a stored file |  |
| [shells-9](bugs/shells-9.md) | one refused command keeps a connection out of its visit's slot |  |
| [shells-10](bugs/shells-10.md) | a window change after a paste prevented every handoff |  |
| [shells-11](bugs/shells-11.md) | a login is closed if its agent restarts before its full host |  |
| [short-sleep](bugs/short-sleep.md) | the host's load decides what a refusal reverts after a short `sleep` |  |
| [signals-1](bugs/signals-1.md) | the end of a split drops a write that was still readable |  |
| [signals-2](bugs/signals-2.md) | the pacing of a raw-mode program's input has no bound |  |
| [signals-3](bugs/signals-3.md) | the replay of a held Ctrl-C exceeds the hold |  |
| [signals-4](bugs/signals-4.md) | a retyped line loses non-ASCII text after a Tab |  |
| [signals-5](bugs/signals-5.md) | a line of a removed history file is recalled |  |
| [single-agent-1](bugs/single-agent-1.md) | an erased single agent passes for a new deployment |  |
| [slow-stop](bugs/slow-stop.md) | a stopping proxy stays ready |  |
| [spec-1](bugs/spec-1.md) | a checkpoint could refer to index rows that a power loss had undone |  |
| [spec-2](bugs/spec-2.md) | a reset resumes a libvirt domain from its managed save image |  |
| [spec-4](bugs/spec-4.md) | the QEMU drop-in is overridden by the hardening drop-in |  |
| [spec-5](bugs/spec-5.md) | objects that a lifecycle rule deleted during downtime failed reads |  |
| [spec-6](bugs/spec-6.md) | a decoy can fill the agent's connection tracking table |  |
| [spec-7](bugs/spec-7.md) | one OOM-killed QEMU stops the agent and all its guests |  |
| [spec-8](bugs/spec-8.md) | children of a timed-out `reset_command` keep running |  |
| [spec-9](bugs/spec-9.md) | one object in an offline storage class hid all later ones |  |
| [spec-10](bugs/spec-10.md) | a power loss leaves an empty kernel in the image cache |  |
| [spec-11](bugs/spec-11.md) | the bucket's region was not discovered without `GetBucketLocation` |  |
| [spec-12](bugs/spec-12.md) | a power loss can remove a new identity secret |  |
| [spec-13](bugs/spec-13.md) | a gateway's 404 was reported as a loss |  |
| [spec-14](bugs/spec-14.md) | the agent's unit refuses Landlock |  |
| [spec-15](bugs/spec-15.md) | a script guessed sshd's rules for a login | spec-16 |
| [spec-17](bugs/spec-17.md) | a prepared XA transaction delayed a host's stop |  |
| [spec-18](bugs/spec-18.md) | a truncated bbolt file turned saving off |  |
| [spec-20](bugs/spec-20.md) | a suspension started a MariaDB replica |  |
| [spec-21](bugs/spec-21.md) | Cowrie events lack documented fields |  |
| [splice-late-segment](bugs/splice-late-segment.md) | input at the start of a packet splice ended the session |  |
| [split-echo](bugs/split-echo.md) | the echo of a translated line reaches the attacker |  |
| [spool-drain](bugs/spool-drain.md) | an agent counted as drained while only it had some events |  |
| [spool-read](bugs/spool-read.md) | one failed read of the spool kept its events from the log |  |
| [starvation-1](bugs/starvation-1.md) | visits that only write take the slots of escalations |  |
| [stix-count](bugs/stix-count.md) | a sighting counted one download four times |  |
| [stix-versions](bugs/stix-versions.md) | a STIX indicator's `modified` went backwards |  |
| [stock-1](bugs/stock-1.md) | over IPv6, a forward to `localhost` or the machine's own address failed |  |
| [stock-2](bugs/stock-2.md) | a forward to the machine's own port 25 or 23 was refused |  |
| [stock-3](bugs/stock-3.md) | a handoff from a third-party database loses a confirmed COMMIT |  |
| [stock-4](bugs/stock-4.md) | on a third-party decoy, writes that resemble reads are lost |  |
| [stock-5](bugs/stock-5.md) | a raw client that half-closes before it sends loses the server's output |  |
| [stock-6](bugs/stock-6.md) | a visit is served by a third-party server that has restarted empty |  |
| [stock-7](bugs/stock-7.md) | one `INSERT DELAYED` cost a departed visit its database |  |
| [stopped-switch](bugs/stopped-switch.md) | a stopped switch sent a moved flow to its former owner, which reset it |  |
| [store-1](bugs/store-1.md) | a visit that had damaged its database never got an archive |  |
| [store-3](bugs/store-3.md) | a damaged suspended slot hid its visit's current archive |  |
| [store-5](bugs/store-5.md) | archives ignored the bounds of storage |  |
| [store-6](bugs/store-6.md) | writes through an SSH tunnel were rolled back |  |
| [store-7](bugs/store-7.md) | writes that resembled reads were rolled back |  |
| [store-8](bugs/store-8.md) | an idle reader prevented its visit's archive |  |
| [store-9](bugs/store-9.md) | an idle session that wrongly counted as replayable had no archive |  |
| [store-10](bugs/store-10.md) | a full host that crashed during a database login never served again |  |
| [stress-1](bugs/stress-1.md) | one `scp -r -t` crashes every cheap host |  |
| [stress-2](bugs/stress-2.md) | one SQL query exhausts the memory of every cheap host |  |
| [stress-3](bugs/stress-3.md) | a shell command exhausts memory or runs on after its session (also stress-4, handoff-22) | handoff-22, stress-4 |
| [stress-5](bugs/stress-5.md) | one client slows the cheap replies of all others |  |
| [stress-6](bugs/stress-6.md) | one visit's forwards use up a full host's descriptors |  |
| [stress-7](bugs/stress-7.md) | yanked lines grow the log's backlog without bound |  |
| [stress-8](bugs/stress-8.md) | a slot holds host memory through the output of the host's scripts |  |
| [stress-9](bugs/stress-9.md) | long typed lines stop all checkpoints of a proxy |  |
| [successor-death](bugs/successor-death.md) | a session whose successor died at once has no end |  |
| [switch-and-proxy](bugs/switch-and-proxy.md) | a proxy that restarted before the only switch reset its sessions |  |
| [takeover-1](bugs/takeover-1.md) | a copy of a lost transcript replaces the visit's slot | history-2, visits-15 |
| [takeover-2](bugs/takeover-2.md) | a switch that returns from a partition ends healthy sessions |  |
| [takeover-3](bugs/takeover-3.md) | a client hangs if the successor dies before its claim |  |
| [takeover-4](bugs/takeover-4.md) | a handed-off session that was taken over has no failover |  |
| [takeover-5](bugs/takeover-5.md) | after the loss of a switch, clients that wait for output hang |  |
| [takeover-6](bugs/takeover-6.md) | after a takeover, a cheap session missed another connection's write and erased it | history-5, visits-9 |
| [takeover-8](bugs/takeover-8.md) | a move closed the sessions of a briefly silent agent | history-7, journal-19 |
| [takeover-9](bugs/takeover-9.md) | a killed proxy's busy sessions stay open in the log |  |
| [takeover-10](bugs/takeover-10.md) | a switch that missed a move sends the flow to its former owner |  |
| [takeover-11](bugs/takeover-11.md) | after a switch's reboot, `drain --wait` returns with sessions left (also spec-3, journal-43) | journal-43, spec-3 |
| [takeover-12](bugs/takeover-12.md) | a packet-spliced session never gets the server's FIN |  |
| [takeover-14](bugs/takeover-14.md) | an upload is truncated if its follower is replaced |  |
| [takeover-15](bugs/takeover-15.md) | with two switches a flow gets two owners, and answered commands leave the log |  |
| [terminals-1](bugs/terminals-1.md) | the recall of a pasted block lost a confirmed write |  |
| [terminals-2](bugs/terminals-2.md) | Backspace over a multibyte character changed a stored file |  |
| [terminals-3](bugs/terminals-3.md) | a refused command that was typed ahead again lost the visit's writes |  |
| [terminals-4](bugs/terminals-4.md) | a Tab in a refused command made the visit's next login fail |  |
| [terminals-5](bugs/terminals-5.md) | a failover changed `backend_start` after `select distinct *` |  |
| [test-pauses](bugs/test-pauses.md) | the setup of two unit tests depends on the machine's load |  |
| [tools-1](bugs/tools-1.md) | after two idle rotations, a page went to a deleted file |  |
| [tools-2](bugs/tools-2.md) | exports stopped at the first expired session |  |
| [tools-3](bugs/tools-3.md) | a checkpoint was reused with another filter |  |
| [tools-4](bugs/tools-4.md) | a node that rejected settings loses the previous ones at its restart |  |
| [tools-5](bugs/tools-5.md) | an agent's drain is only that of its decoys at the time | tools-6 |
| [tools-7](bugs/tools-7.md) | `health` does not warn about a node's expiring certificate |  |
| [tools-8](bugs/tools-8.md) | `config apply` ignored a capture node's limits |  |
| [tools-9](bugs/tools-9.md) | a proxy without an identity secret invents one |  |
| [tools-10](bugs/tools-10.md) | a replaced node applied its local file's retention to the archive |  |
| [tools-11](bugs/tools-11.md) | a session whose start had expired was in no search |  |
| [tools-12](bugs/tools-12.md) | `--protocol` never matched a name with a capital letter |  |
| [tools-13](bugs/tools-13.md) | `export files ID` listed an upload twice |  |
| [tools-14](bugs/tools-14.md) | a new webhook replayed the log after an outage |  |
| [trace-1](bugs/trace-1.md) | a proxy's crash during a login blocked the archive for 30 s |  |
| [trace-2](bugs/trace-2.md) | an idle session that had changed proxy got no archive |  |
| [trace-3](bugs/trace-3.md) | an idle uploader was lost with one machine |  |
| [trace-4](bugs/trace-4.md) | an idle session that had read a volatile file was lost with its host |  |
| [trace-5](bugs/trace-5.md) | an idle archive could be a minute late |  |
| [trace-6](bugs/trace-6.md) | owners confirmed writes that they could not store |  |
| [trace-7](bugs/trace-7.md) | a busy visit lost all its files with its host |  |
| [trace-8](bugs/trace-8.md) | a client that left during a command had no archive for 11 s |  |
| [trace-9](bugs/trace-9.md) | a proxy that failed during a snapshot blocked the archive for 12 s |  |
| [trace-10](bugs/trace-10.md) | the former primary of a controller's session is reported as diverged |  |
| [trace-11](bugs/trace-11.md) | a 2 s pause of an agent closed an idle connection |  |
| [transfers-1](bugs/transfers-1.md) | pipelined SFTP writes before an EOF or a FIN apply only partly |  |
| [transfers-2](bugs/transfers-2.md) | `rmdir .` in SFTP succeeds, and the visit is lost |  |
| [triage-1](bugs/triage-1.md) | a script is not recorded if it is overwritten within a second |  |
| [triage-2](bugs/triage-2.md) | `ran` named the previous version of a path |  |
| [triage-3](bugs/triage-3.md) | `ran` spread to other sources' files of the same size |  |
| [triage-4](bugs/triage-4.md) | `ran` was false for scripts that an interpreter was given |  |
| [triage-5](bugs/triage-5.md) | a PostgreSQL client's text became SSH and TLS fingerprints |  |
| [triage-6](bugs/triage-6.md) | a backtest missed escalations that the recorded rules had hidden |  |
| [triage-7](bugs/triage-7.md) | one session made an indexer and each export need gigabytes |  |
| [triage-8](bugs/triage-8.md) | MariaDB's own files became an attacker's payloads |  |
| [triage-9](bugs/triage-9.md) | the webhook cut a command without a mark |  |
| [triage-10](bugs/triage-10.md) | a restarted webhook posted nothing while a cell was silent |  |
| [triage-11](bugs/triage-11.md) | after a takeover, the only upload of a content was a `duplicate` |  |
| [triage-12](bugs/triage-12.md) | a session of a silent cell was reported as absent |  |
| [triage-13](bugs/triage-13.md) | a bundle had no warning although the log had lost a part of its visit |  |
| [triage-14](bugs/triage-14.md) | the next connection "wrote" the files of the previous one |  |
| [triage-15](bugs/triage-15.md) | a file that was written before the handoff was exported twice |  |
| [unbounded-work](bugs/unbounded-work.md) | rekeys and a deep `cp -r` were not charged to their client |  |
| [unconfirmed-clock](bugs/unconfirmed-clock.md) | a capture node without cached settings deleted its retention clock |  |
| [unknown-line](bugs/unknown-line.md) | after keys for a running command, a slot can run another line |  |
| [unknown-retention](bugs/unknown-retention.md) | a retention raised with an upgrade left one copy |  |
| [unlinked-fences](bugs/unlinked-fences.md) | with more than eight capture nodes, an added node hid a fence |  |
| [unread-output](bugs/unread-output.md) | clients that read nothing could exhaust a proxy's memory |  |
| [upgrade-1](bugs/upgrade-1.md) | a full host ignored a raised `return_ttl` for existing visits |  |
| [upgrade-2](bugs/upgrade-2.md) | STIX identifiers changed with `--since` |  |
| [upgrade-3](bugs/upgrade-3.md) | `drain AGENT --wait` ignored the visits of a restarting host |  |
| [upgrade-4](bugs/upgrade-4.md) | an upgrade that gave the persona variety locked visits out |  |
| [variety-1](bugs/variety-1.md) | an emulator reported its own accounts as the attacker's writes |  |
| [verdicts-1](bugs/verdicts-1.md) | a refusal hides a file that an earlier command wrote |  |
| [views-2](bugs/views-2.md) | a report of a handoff's loser hides a write just after the handoff |  |
| [visits-1](bugs/visits-1.md) | writes after a refused input are dropped | clients-17, history-3 |
| [visits-2](bugs/visits-2.md) | a disconnect during stdin locks the visit out |  |
| [visits-3](bugs/visits-3.md) | an idle connection starved its visit's next login |  |
| [visits-4](bugs/visits-4.md) | an old command runs again in the visit's live slot | clients-20, history-11, record-11 |
| [visits-5](bugs/visits-5.md) | a slow transcript never reaches a slot | history-12 |
| [visits-8](bugs/visits-8.md) | processes are killed in a slot that uses 100 MB |  |
| [visits-12](bugs/visits-12.md) | a lock on `/proc/uptime` is shared by all visits of a host |  |
| [visits-13](bugs/visits-13.md) | a visit's slot expired under an open connection | takeover-7 |
| [visits-14](bugs/visits-14.md) | an earlier connection's account and login record were missing |  |
| [visits-16](bugs/visits-16.md) | a copy sends Ctrl-C too early |  |
| [visits-failover](bugs/visits-failover.md) | a session that fails over without a majority misses another connection's write |  |
| [visits-moved-close](bugs/visits-moved-close.md) | a moved session closed before its visit's owners had answered |  |
| [visits-partition](bugs/visits-partition.md) | a partition gave one visit two machines |  |
| [visits-promise](bugs/visits-promise.md) | an owner forgets a promise, and a visit gets two machines |  |
| [visits-record](bugs/visits-record.md) | a visit starts over after its record is lost |  |
| [visits-restart](bugs/visits-restart.md) | a login is refused although its slot returns within 2 s |  |
| [visits-retain](bugs/visits-retain.md) | a published slot is destroyed because its retention was lost |  |
| [visits-reunion](bugs/visits-reunion.md) | a reader is closed long after a shortage of slots |  |
| [wave-1](bugs/wave-1.md) | admission turns a scan wave away from a half-idle machine |  |
| [webhook-retraction](bugs/webhook-retraction.md) | a webhook kept a void escalation |  |
| [webhook-upgrade](bugs/webhook-upgrade.md) | a retraction named an ID that was never sent |  |
| [write-during-scan](bugs/write-during-scan.md) | a file that was written during a scan kept its replay's time |  |
| [wtmp-lines](bugs/wtmp-lines.md) | a test counts lines in a binary file |  |
