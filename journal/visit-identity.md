# A visit keeps its key and its identity

## Problem

Each connection derived its visit's key, host name, role, variety and listeners from the current settings. Deltas and `/etc/shadow` are relative
to those, so four finds (admin-1, admin-3, admin-4, upgrade-4) had one cause: a change of the settings changed what stored writes meant.

## The identity

`State.Identity` is stored by the first change of the record, whichever that is, so it costs no round trip or sync of its own. A session adopts it before
its first leg, and carries it in its checkpoint. A member that shows another one, as after a partition, changes nothing and is closed.

A role can have 64 KiB. Where to keep it:

| Option | Assessment |
|---|---|
| A digest in the record, and replaced roles in the proxies' memory (the finder's proposal) | A restarted or added proxy lacks them. |
| A digest, and replaced roles in the controllers' settings | A visit can last for ever, the settings are limited to 1 MiB, and a new build can change a shipped role. |
| A blob on two owners | A first write would create and sync two more files, and each such visit would need all owners and the blobs' repair. Not built. |
| **In the record, compressed** | Nothing new can fail. Each write carries it. |

One append of 200 bytes to three owners on disk, in one process (`BenchmarkAppend` with an identity), three runs on a shared 32-core AMD EPYC VM:

| Role | Compressed | Time, ms | CPU of all four, ms |
|---|---|---|---|
| None | 0 | 1.1 to 2.1 | 1.8 to 2.1 |
| Shipped (`database`) | 677 B | 1.3 to 2.0 | 2.3 to 2.5 |
| 64 kB of prose and zeros | 16 kB | 1.7 to 1.9 | 3.7 to 3.9 |
| 64 kB of random base64 | 48 kB | 2.3 to 3.5 | 5.6 to 6.8 |

The role counts toward `visit_storage`, and a repair now sends 8 records in a message, not 16.

The kernel's version is not stored: emulators take it from their host's persona, and a slot must match them.

## The key

A database's session may belong to the visit of `ssh`, `postgres` or its own protocol.

| Option | Assessment |
|---|---|
| One key for all three | Unshared services need separate slots, and a record has one. |
| A forwarding pointer in the own protocol's record | It expires while SSH connections keep the common visit, so the search below is needed as well. |
| Search the earlier protocols' records for one that is written | A connection that is open but has not written yet is invisible. After a change, the next one chooses another key, and both write. |
| **Search for a stored identity that shares the protocol, with the token of the own protocol's record** | All sessions of the protocol pass that token. One that moves on stores the identity before it releases the token. One that stays is handed off by the next, which stores it too. |

A database login whose own record is empty reads one or two more records, twice: for the password's check, which must take no token, and after it. The first at a shared address
also syncs the record.

A visit that shares its slot, or is varied, can outlive the inventory for which that was true. The pool therefore skips decoys that cannot show its binding.

## Earlier records

A record of 5e986ed4 has no identity. It gets the current one at its next login. A slot has always stored its binding, and now uses that for the initial password hash
and for each session, so it survives a renaming even before that login. An emulator's log cannot: nothing says what it was relative to.
