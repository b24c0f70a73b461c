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

## Logins

The proxy asks the slot for one account. An ordinary administrator's session would need no new call, but fails once the
attacker changes that account's password, so a script runs in the slot instead. `crypt` runs there too, because the attacker
chooses its cost. PostgreSQL's stored SCRAM secret suffices to verify a login. For MariaDB, the stored hash and the client's
response yield the password's SHA-1, with which the leg logs in.

`any_password` is refused for challenge logins, which reveal no password to remember. Two different passwords that arrive
within one round trip to the owners can both be accepted; both then stay valid.
