# Independent checks around the fixes of storage

Testers (models) that wrote none of the code used stock clients on labs of one busy 32-core AMD EPYC VM. Each find has a file in [the list of bugs](bugs.md).

| Build | Part | Finds | Recorded and checked |
|---|---|---|---|
| 5e986ed4 | The core: cells, splices, IPv6, votes, full disks, erased arbiters | core-1 to 8 | 91,100 operations and 140 faults, with no lost value, wrong reply or early ACK. No full host was destroyed |
| 5e986ed4 | Generic protocols, raw ports, external machines, `any_password` | connectors-1 to 11 | 1,191 Modbus and S7comm visits under 11 faults, with no wrong read |
| 5e986ed4 to 722bdcf1 | The operator's tools and an upgrade | former-retention, second-cluster, accepted-loss-mark, and a regression of journal-41's fix | An upgrade of all nodes under load kept 3,961 confirmed writes |
| 5cc96062 | The fixes of owners, identity and archives | rv-1 to 4; three were regressions | 10,545 confirmed writes and 42 faults, with no rollback or wrong read. **59 busy visits were lost** (journal-1), and one departed (rv-4). Six were refused after all owners and their host were erased |
| b15a905c, dc40b8f2 | The fixes of standbys, recording, terminals and passwords | rs-1 to 6; three were regressions | 29 sessions a run survived 18 stops, kills, pauses and drains |
| 8e303098 | The fixes of third-party decoys, splices and silent hosts | harmless-inputs, which is three regressions | 64 spliced Modbus visits under kills and pauses, with no wrong read |

The fixes of wave-1, rs-5 and rv-4 have had no independent check. The checker's verdict was FAIL in every recorded run, at least for the Modbus divergence of a former primary, which is open. Some of those divergences were not read.

## Cost of the fixes together

`peak-visits.yaml --scale 0.15 --warmup 45s --duration 30s --pacing=false`, with about 51 handoffs, in three alternating runs on an otherwise idle 32-core AMD EPYC VM. No run had a violation or a failed session.
The hypervisor withheld 96 and 76 CPU seconds in the third pair, and under 3 in the others. The runs are too short for the steady state of retained slots.

| | 5e986ed4 | 0599623f |
|---|---|---|
| CPU seconds without the generator | 203, 176, 199 | 187, 187, 199 |
| Unnoticed handoffs | 82, 94, 78% | 86, 84, 94% |
| Handoffs within 150 ms | 100, 94, 92% | 90, 92, 96% |
| Added delay at p99, ms | 25, 12, 124 | 19, 17, 19 |

## Tests that second readers found weaker

[Changed tests](changed-tests.md) has the coverage that was restored. These remained, until [a later change](changed-tests.md#restored-coverage-and-slow-machines) restored the last two and the connection that leaves:

- `TestNewDeploymentServesWhileAnOwnerHasNeverStarted` was replaced by its opposite, since that exception lost data.
- The model of `slotarchive` allows 4.5 s for a copy, not 1 s, but now includes the agent's real schedule.
- A silent slot with a connection must outlast 4 s, not 10 s, and the case in which that connection leaves is gone.
- No test stops a proxy beside a drained standby without the capture log.
- `FuzzFraming` joins any continuation to its request, although the fix needs that only for Telnet's LF or NUL.

## Leads

None has been repeated.

- `health AGENT` passes on an upgraded agent whose link version no proxy has.
- `config apply` removes a switch that is routed to. Its sessions hang for 30 s, and `health` passes.
- `drain AGENT --wait` had not returned after 100 s with a `return_ttl` of 25 s, probably because visits kept returning.
- By reading, an agent that rejects its cached settings at the start gets the previous `return_ttl` and hosts, as in [former-retention](bugs/former-retention.md). A capture node on a backup applies its cached retention while no controller answers.
- By reading, a restored socket's TCP timestamp depends on the difference between two proxies' clocks.
- By reading, a follower's output window may stay closed after a failed transfer, since `KeepOutputFrom` is not called when `isCommitted` clears.
- By reading, a Cowrie export can pass its restart check from the page cache after a failed sync, and an external server that restarts empty is served without a refusal.
- By reading, a login's request that a guest answers a second late still ends that guest (`controlConn.call`).
- With two switches, reused ports and faults of proxies, some new connections hung for over 6 s.
- A pause of an agent for 2.5 s closes the sessions that are pinned to its third-party decoys.
- A raw client that half-closed without sending lost later output, once.
- Snapshots beside idle sessions raise a database's `Connections`, `Com_flush` and `checkpoints_req`. That of a slot of 200 MB froze a program for 1.3 s.
- The commit simulation's `HasUnsentOutput` is always false, so it omits the wait for a last reply.
- Not tried: hung disks, expired certificates, a real S3 server, an upgrade of installed units, downgrades, and stock S7 clients.
