# Load, memory and UUIDs that belong to the address

## Problem

A slot read its machine's `/proc`. At a handoff the load went from 0.8 to 18, and idle time ran backwards. A printed
UUID was translated, so a file that held it had another digest.

## Design

Each value is a function of the host name, the boot time and the clock (`internal/decoy/hostmodel`), so two decoys
agree without a message. The question was how a slot's programs get it. Only the last option was built, and the
costs of the others are estimates.

| Option | Why not |
|---|---|
| Regular files, rewritten before each command | `uptime` stands still within a script, and each read of the UUID file needs a new value |
| Intercept `openat` with seccomp | A filter cannot see the path, so `ps` would make three round trips for each process. It would work without root |
| One FUSE mount for each machine process, bound over five files | Chosen. Other opens cost nothing, and `top` sees new values when it rewinds. It needs root |

The reader's user id was the first idea for finding its slot. Id ranges repeat after 16,384 slots, which a retained
slot can outlive, so the key is the user namespace.

## What it does not do

- The gauges ignore the attacker's own processes: a miner leaves the load at 0.2.

## SFTP listings

Fixed file times did not suffice. Access times change at any read, `.bashrc` at each command, so they are now checked
only for their form. The emulator also moved a directory that was recorded twice to the end of its parent's listing.

## SQL

`SELECT uuid()` stores nothing on the server, so mapping its result only did harm: `left('UUID', 8)` gave the
server's digits. It is no longer mapped. PostgreSQL's backend gets the emulator's PID through `ns_last_pid`, and
MariaDB's connection the id of the greeting through its variable `global_thread_id`.
