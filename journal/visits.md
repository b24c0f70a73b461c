# One machine for a visit

## Problem

On cf83a1b, a shell did not see a file that `scp` had uploaded beside it, and one SQL, Modbus or S7 connection did not see
another's writes. Of 400 simultaneous connections of a returning source, 300 missed its file: `session_limit` counted
leases, and a refusal fell back to an emulator. Of 20 parallel appends by a new source, 6 and 16 survived in two runs.
Every proxy also needed a link to every agent with a full machine, to hear of retained slots.

## Options

Only the third was built; the others were rejected on paper.

| Option | Cost |
|---|---|
| One follower replays all connections in their original order | Transcripts are on different proxies, so every input needs a visit-wide sequence number. Two emulators have already given answers that one machine would not (`who`, PIDs). |
| Many read-only cheap connections; the first write moves all of them | Fewest slots. But the write waits for the slowest of all replays, in the middle of a session, and each reader can diverge. |
| **At most one cheap connection; a second login hands it off** | Overlapping read-only connections take one slot per visit. The delay falls at a login, where a real sshd needs 258 ms. It reuses the ordinary handoff. |

For the record of a visit:

| Option | Cost |
|---|---|
| The slot is on the owner | No choice by load or health, and a new agent moves the hash away from the slot. |
| One owner; slots' agents or proxies register again after its death | A window in which the new owner knows nothing, and links between agents. |
| **Two owners, locked in rendezvous order** | Two streams per connection, opened beside the handshake. A lone connection sends no further message and waits for none. |

After an inventory change, members also join the previous owners for `return_ttl`. With `return_ttl` 0 nothing runs.

## Results

`test/visits` passes, with 400 of 400 open shells. `workloads/visits.yaml` went from 61 promise violations to 0 in one run
(32 shared cores); the 61 include faults of the failover that were fixed separately.

## Mistakes

- A holder that published its slot repeated its initial intent, which the owner took for a release. The randomized test of
  package `visit` found it in 1 of 600 rounds; holding the token longer after publishing widens that window.
- A silent owner was treated like a dead one. With both paused for 5 s, a returning connection got an empty emulator. Only a
  refused dial now proves that an owner has lost its state.
- A connection whose replay had diverged kept its emulator while the visit wrote to the slot, and so read stale files. Failing
  each command needs a hook in six emulators and leaves a connection that is as useless, so it closes at its next command.
- Writes were saved by one attempt, which a 12 s pause of the full hosts defeated. The copy now retries for the grace period.
- That copy first ended before a script on stdin had run, because such lines have no reply end. It now closes stdin and waits.
- Waiting for a Modbus client's first byte with `MSG_PEEK` hung 3 of about 1,700 connections: the ACK gate sets
  `SO_PEEK_OFF` on the same socket. `SIOCINQ` hung none of 4,900.

## When the first connection cannot move

At first it released the token and kept its emulator, so connections missed each other's writes without an error.

| Option | Cost |
|---|---|
| Refuse the second login (on paper) | Closes overlapping readers whenever slots run out; they worked on cf83a1b. |
| Fail every write that has no slot (on paper) | Breaks lone connections, which need none. |
| **The token passes with each command; a writer keeps it until its writes have a slot** | Readers pay a round trip and a failed handoff at each change of turn. Connections beside a writer wait, then close. |

A copy is compared only on channels with output after a statement that may store a volatile value: comparing all would refuse
every session that needs a copy. Judging whole lines refused `echo $RANDOM | sha256sum; echo a > f`, so it judges statements.
Reading the emulator's files instead of repeating its inputs would be exact with no refusal, and was not built.

A write is announced beside its input, not before it. Two writes on an emulator and a slot within that delay can both be
acknowledged; the slot's connection then closes and its write is lost. Unknown commands count as writes.

The first test used a drain to remove all slots, and failed: a drained pool looked like a deployment without full machines.
With these changes absent, `workloads/visits.yaml` had 75 of 75 unnoticed handoffs at a load average of 45. With them it had
71 of 76 at 119, and 69 of 69 at 86. The five misses took 22 to 37 ms, mostly on the way to the full machine, within 2 s of a
killed full host's restart. An earlier 81% did not recur.

## A load run of twice `return_ttl`

`workloads/field.yaml` at scale 0.1 for 21 minutes, on separate VMs, on a3bdc94, with six full decoys of 100 slots on two machines.
One run:

| Figure | Value |
|---|---|
| Unnoticed handoffs, of 2,005 | 80.6% (target 99%); 98.35% at 150 ms; 99.95% at 1 s |
| Network floor, p50 and p99 | 4.6 and 15.3 ms |
| Promise violations | 1, in 95 reads of state |
| Idle SSH sessions closed without a fault | 4, among 185,537 sessions |
| Slots with a connection, sampled every 40 s | about 450 of 600 |
| Visits reset for lack of slots | 11,310 |

The violation and the four closes were evictions. From about second 140 to 260, one machine's decoys had 86 to 100 slots in use
and the other's 53 to 66. In selection, tail latency, CPU utilization and the slow-host penalty each outweigh the whole range of
occupancy; the run did not record which of them applied.

- The lost upload had been saved in a slot, which was reset 0.3 s after its close and 0.14 s before the next login. Its decoy had
  93 slots in use. Visits that had left earlier outlived it: idle time was multiplied by the source's excess of slots, and
  unescalated visits go first. The log does not tell these two apart.
- The four sessions had idled for at least 30 s on decoys with 100 of 100 slots in use, and yielded by the fairness rule while the
  other machine had about 120 slots without a connection. An agent does not know of other decoys' capacity.

Now a decoy that has departed visits and three quarters in use ranks last, by occupancy alone, and departed visits of one rank go
oldest first. With `return_ttl` 0 neither applies. The costs are more handoffs on a slower machine, and that a source with
under half of an agent's slots can age out others' visits. The run was not repeated.

Two problems remain. This workload needs far more slots than it has: in 28 resets around second 480, visits had been kept for 2 to
26 s of their 600. And a request that reaches a decoy at its limit, through an old load report or because other hosts are overdue,
still closes an idle client there. A refusal until the proxy has tried the other decoys would prevent that, and was not built.

## Logins

The proxy asks the slot for one account. An ordinary administrator's session would need no new call, but fails once the
attacker changes that account's password, so a script runs in the slot instead. `crypt` runs there too, because the attacker
chooses its cost. PostgreSQL's stored SCRAM secret suffices to verify a login. For MariaDB, the stored hash and the client's
response yield the password's SHA-1, with which the leg logs in.

`any_password` is refused for challenge logins, which reveal no password to remember. Each proxy first judged guesses itself, so
two within one round trip were both accepted. A veto by either owner could refuse both, so the first owner judges.

## Rules in detail

Once a visit has a slot, the image's own sshd also judges each valid SSH credential, for the attacker's address: `AuthorizedKeysFile`, `StrictModes`, `AllowUsers`, `PermitRootLogin`, `AuthenticationMethods`, and PAM's account rules such as an expiry or `/etc/nologin`. A change of `sshd_config` counts after `systemctl restart ssh`, but not after a reload. If sshd cannot run or takes over 10 s, or in a rootless lab, the credential alone decides. Before the visit has a slot, an emulator applies only the default key files and `StrictModes`.
