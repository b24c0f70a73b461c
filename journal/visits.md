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

## Logins

The proxy asks the slot for one account. An ordinary administrator's session would need no new call, but fails once the
attacker changes that account's password, so a script runs in the slot instead. `crypt` runs there too, because the attacker
chooses its cost. PostgreSQL's stored SCRAM secret suffices to verify a login. For MariaDB, the stored hash and the client's
response yield the password's SHA-1, with which the leg logs in.

`any_password` is refused for challenge logins, which reveal no password to remember. Each proxy first judged guesses itself, so
two within one round trip were both accepted. A veto by either owner could refuse both, so the first owner judges.
