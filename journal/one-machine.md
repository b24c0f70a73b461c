# One machine behind an address

## Problem

A visit was keyed by protocol, and a slot ran one server. A file from `COPY ... TO '/tmp/pg.txt'` was missing over SSH, a key that a
database wrote did not log in, and `ss` and `ps` showed no database where nmap showed two.

## The key

`visit.Key` keeps its three fields, so `visits.db` and the names of blobs are unchanged. The protocols that one sandbox can serve use the
name of the first that the address has: `ssh`, `postgres`, `mysql`. Dropping the field was rejected: it would rename every stored visit,
and Modbus deltas and the transcripts of third-party decoys would share a log with files.

A database visit from before the upgrade, or from before SSH was added to its address, is under its own protocol. Two slots cannot be
merged, so such a connection reads that record first, and stays there if it has a slot. That costs one round trip at its login.
The same record keeps its password guesses, since a role and a Unix account can have one name.

A database's emulator confirms no write, and no reply of it depends on a file that a shell's emulator can write. It therefore ignores the
log's deltas, and its slot applies them. The state machine needed no change.

## The slot

| Option | Assessment |
|---|---|
| A warm pool for each set of servers | Simplest. Every speculative replay at such an address would cost two server starts, about 200 ms of CPU in place of 4.6, and could not be reset. Not built. |
| Start all servers at the handoff | The same cost for each escalation, although most never touch a database. Not built. |
| **Take the slot from the pool of the first protocol, imitate the other servers, and start each at its first use** | A shell's replay costs what it did. |

A late server gets its template through `tar` into the writable layer (32 MB for PostgreSQL, 24 MB for MariaDB). A further mount would be
faster, but archives and snapshots hold only that layer. The guest lowers the last PID, so the server gets the PID of its imitation.

Imitated listeners are sockets of the host's process in the slot's namespace. They open at a program's first socket, so a replay that opens
none can still be reset. They and the sinkhole's listeners have `SO_REUSEPORT`, or port 25 would hide the sinkhole.

**A wrong guess.** The hook for `connect` was to notice local clients, but the filter passes Unix sockets by their length, because the C library
tries `nscd` in most programs. libpq and MariaDB's client create their socket without flags, unlike the C library, so that call is intercepted.

Opening a file is not intercepted, so a command that names a server's files starts it. A script that reads them without a client finds an empty directory.

A shell can kill its database. A snapshot therefore skips a server that has no process, a restore leaves a broken one down instead of
failing, and the watchdog does not take a stopped server for a hung slot.

## Cost

`BenchmarkLateServer`, on eight cores of a busy AMD EPYC VM: the first PostgreSQL session in a shell's slot took 0.21 to 0.24 s, and MariaDB's 0.19 to 0.30 s.
Under more load they took up to 0.62 and 0.39 s. The shipped role's seed adds about 90 ms to PostgreSQL, and 30 to 190 ms to MariaDB, also in a slot from their own pools.

## Cost of the fleet's features at the peak

Two copies of `peak.yaml`, both without its burst and its fault, which a short run does not reach. The second has several services on an address, variety and roles, every other port raw,
Telnet for the interactive shells, and a high port for the download. The wide sinkhole cannot be turned off. Nothing scanned the raw ports, whose cost is in [other-ports.md](other-ports.md).
The peak has no `return_ttl`, so no slot had two servers.

```sh
sed '/^  bursts:/d; /^faults:/,+1d' workloads/peak.yaml > plain.yaml
sed 's/^  cheap: {ssh: 260,/  all_services: true\n  all_ports: true\n  variety: true\n  cheap: {ssh: 260, telnet: 50,/
  s|192.0.2.80/a|192.0.2.80:38211/a|; /^  ssh_interactive_shell:/{n;s/ssh/telnet/}' plain.yaml > features.yaml
decoybench run plain.yaml --scale 0.05 --warmup 60s --duration 100s    # then features.yaml, three times each
```

Build 6e26ef42, on 20 cores of a 32-core Intel Xeon VM whose other work kept the load average between 110 and 270. All runs were valid, with no violation. Times are CPU seconds.

| Run | Load average at its start | Full hosts | Proxies | Cheap hosts | Capture | Agents | Unnoticed handoffs; at 150 ms | Flagged sessions |
|---|---|---|---|---|---|---|---|---|
| Plain 1 | 216 | 56.9 | 137.7 | 45.5 | 60.2 | 15.9 | 94.6% of 74; 100% | 0 |
| Features 1 | 126 | 94.0 | 125.6 | 44.3 | 47.4 | 14.9 | 75.0% of 72; 88.9% | 17 |
| Plain 2 | 198 | 65.1 | 128.3 | 42.5 | 49.0 | 13.8 | 90.5% of 74; 100% | 0 |
| Features 2 | 163 | 83.5 | 130.5 | 44.8 | 49.5 | 16.0 | 74.7% of 75; 93.3% | 2 |
| Plain 3 | 174 | 53.3 | 127.8 | 40.5 | 52.0 | 13.5 | 87.8% of 74; 97.3% | 0 |
| Features 3 | 110 | 109.8 | 113.0 | 43.2 | 41.7 | 14.3 | 62.9% of 70; 94.3% | 0 |

The front costs the same, within the noise. **Full hosts need 28 to 106% more CPU time, and fewer handoffs were unnoticed in each pair.** The rates are those of a starved machine, so their size says little.
The features were not measured one by one. The known parts are variety's 2 ms for each replay, and a role's SQL seed, which runs in each database slot, speculative ones included.
On that machine a seed made the first login take 0.11 to 1.37 s in place of 0.003 to 0.21 s. A template for each role would avoid it, but its values differ by address.

With the features, six escalations of database sessions in the measured windows waited 5 s for a slot that had run no command, and then failed for lack of resources; none did without.
The seed is the likely cause, which was not proven. The first run's other flags were two more such failures, and 11 Modbus replies that took over 2 s, which were not diagnosed.

## Rules in detail

`ps` and `ss` show a server for each port of the address, on emulators and in slots. A database is imitated until the visit first uses it: by a login, a local client, a forwarded connection, or a command that names its files. It then starts in the slot, which delays that use by about 0.3 s. `ps` shows it as recently started, and `ss -p` does not name it. `systemctl` stops and starts it. A local client needs the password of the account's latest login, or else the persona's first; on the Unix socket, root and the server's user need none.

Logins that overlap take the slot; connections that do not log in take none. A visit that began before a service was added keeps its own machine.
