# An independent check of shared machines, variety, Telnet and raw ports

A model that wrote none of these drove labs with paramiko, telnetlib, psycopg2 and PyMySQL, and once each with `ssh`, `telnet`, `psql`, `mysql`, `swaks` and `nmap`.
The builds ranged from e2c81a09, before variety, to ce60d1a1. The VM was shared and overloaded, so only outcomes were judged.
No fault lost a confirmed write unnoticed, or ran an input twice. Seven scenarios showed bugs, five of them without any fault or shortage.

## Under load

Twelve clients at a time appended numbered values to a file, to PostgreSQL's logged and unlogged tables, and to InnoDB and `MEMORY` tables, and read the whole store back after each write.
Each visit mixed SSH, Telnet, PostgreSQL and MySQL, on emulators and in slots. Half of the visits overlapped their connections. At the end, each store of each visit was read once more.
A read had to contain every confirmed value once, and none that was not sent.

| Build | Faults, each for 5 s | Visits | Writes | Reads | Wrong reads | Refused at the end |
|---|---|---|---|---|---|---|
| e2c81a09 | Proxies killed, paused and cut off; a cheap host killed; agents erased, cut off and given an old disk; full hosts killed, paused and cut off | 50 | 1,191 | 1,504 | 0 | 0 |
| 1b30dcb8, five slots a host | Capture nodes erased, paused, cut off and given an old disk; controllers erased and cut off; the switch killed; an agent paused; a proxy erased; cheap hosts paused and cut off; full hosts given an old disk and erased | 67 | 1,558 | 1,971 | 0 | 4 |
| 8e1d1f53 | Proxies killed and cut off; full hosts killed and paused; agents erased and given an old disk | 37 | 792 | 980 | 0 | 0 |

The four refusals began with a full host's return with an old disk, which is `journal-1`. In all, 18 logged-in connections closed. Each was noticed after the exit of an agent or a full host,
which [fails its leases](../docs/decoys.md#failures); they were not judged one by one. Of the 17 failed logins, three met a proxy's failure, ten belonged to the refused visits, and four met a restarting host (see the finds).

## Scenarios

| Promise | Check | Result |
|---|---|---|
| One slot serves [several services](../docs/visits.md#several-services) | Files, a key from `COPY`, changed passwords, new roles and local clients, across the four protocols | Held. Another source saw none of it |
| `ss` and `ps` agree with nmap | Five ports, before and after a command that escalates | Held. `ss -ltn` escalated too, so no emulator's reply was compared |
| A slot with several servers survives its host | 15 states, such as either database first, a killed server, deleted bait, and `MEMORY` and unlogged tables. All hosts crashed, and then each was erased in turn. Once without variety and once with it | 14 were equal each time. The other could not be set up (`services-2`) |
| A [suspension](../docs/visits.md#suspension) keeps rows and files | 26 visits on 20 retained slots | Rows and files were equal. Servers got new PIDs, as documented |
| [Variety](../docs/personas.md#variety-and-roles) survives a handoff | Hardware, disk, users and bait of 400 addresses, before and after | 400 committed handoffs on two machines, 400 combinations, no difference |
| Changed bait stays changed | 18 scripts, mostly on an emulator; then a later connection, a handoff and a crash. Also 13 SQL scripts across a handoff | No difference, but for the order of an unsorted query |
| Variety survives a crash and a move | 26 commands on two addresses | Hardware, users and bait were equal. `df` (`services-1`), `/run`'s use, a directory's size, and the times of `/proc`, `/sys` and `/run` changed |
| [Telnet](../docs/protocols.md#telnet) sessions move | 100 at once: `date`, `echo $$`, a killed proxy, a handoff, another killed proxy | All 700 replies were right. One session's transcript, asciicast and Cowrie events were read |
| [Raw ports](../docs/protocols.md#other-ports) displace no session | 2,000 probes beside a Telnet session; scans of 5,000 ports | Held, and the first bytes were searchable. `nmap -sT -S` sent only 9 probes a second, which was not diagnosed |
| A snapshot shortens no blocked write | 3 MB into a pipe and a socket, a sleeper, and idle local clients with transactions and locks | Held |
| The README's example and `make demo` work | Each once | Held |

Not checked: rootless labs, virtual machines, `--real`, IPv6, port ranges, a Telnet session's playback in a terminal, and the sinkhole.

## Finds

| Find | Bug |
|---|---|
| With variety, each session on a shell emulator was logged as writing `/etc/passwd` and `/etc/group` | [variety-1](bugs/variety-1.md); fixed and checked again |
| After a shortage of slots, a shell that overlapped a database connection was closed, in 6 of 18 combinations | [services-5](bugs/services-5.md); fixed and checked again |
| A snapshot restarted PostgreSQL under a background job, whose inserts failed | [archives-9](bugs/archives-9.md); fixed and checked again |
| A login closed after 2 s while its crashed host restarted, in place of waiting | Fixed in 1b30dcb8, and checked again |
| Local clients are not checked against the persona's passwords | [services-2](bugs/services-2.md) |
| `systemctl` does not control the databases | [services-3](bugs/services-3.md) |
| A network login depends on the slot's client program | [services-4](bugs/services-4.md) |

The two checks of `services-5` closed no connection. In the first, one of two overlapping Telnet sessions got a fork error although slots were free again.
Its log was not kept, so the cause is unknown. The load was not repeated after `services-5` and `variety-1`.

`df` also grows at a database's first use ([services-1](bugs/services-1.md)).

## The acceptance list

The author of the fixes of `services-2` to `services-4` ran this on the builds from 8be47762 to 6e26ef42, on an overloaded 32-core Intel Xeon VM. The lab was
`lab up --all-services --cheap ssh=400,telnet=3,smtp=3,postgres=3,mysql=3`, and each client ran under `lab exec attacker`.

| Criterion | Commands | Result |
|---|---|---|
| One address has five services | `nmap -sT -p 1-1024,3306,5432,8080`, then `ssh`, `telnet`, `swaks`, `psql` and `mariadb` | Held: 22, 23, 25, 3306 and 5432 |
| A file works through the other services | `echo` over Telnet, read by `pg_read_file`; `COPY TO`, read by `LOAD_FILE` and SSH; `INTO DUMPFILE`, read over SSH and Telnet | Held. Neither database could use `/root` |
| So does a key | `COPY ... TO '/var/lib/postgresql/.ssh/authorized_keys'`, then `ssh -i` as `postgres` | Held. A first attempt wrote to `~/.ssh`, which the server's `sh` did not expand, as it has no `HOME` |
| Local clients see a table from the network | `psql` and `mariadb` over SSH, on the socket and on loopback | Held. A wrong password was refused on loopback |
| `ss` and `ps` agree with nmap | `ps -eo pid,comm` and `ss -Hltn` over Telnet: first, after a handoff, and after both databases had started | Held, with equal PIDs. The first `ss` is itself answered by a slot |
| Another source sees none of it | `ssh -b`: `ls /tmp`, `psql`, and the key | Held |
| 400 addresses give 50 combinations, and each hands off | One `ssh` connection each: `nproc`, the CPU model, `MemTotal`, `df -h`, users and a digest of the bait; `factor 91`; the same again | Held: 400 combinations, 72 of hardware alone. All 400 handed off at `factor`, 206 to one machine and 194 to the other, and no value changed |
| 100 Telnet sessions hand off; conformance; fuzzing | `go test ./test/e2e -run TestEveryProtocolConforms`; `go test ./internal/protocol/telnet -fuzz FuzzAttackerStream -fuzztime 20s` | Held: 218,873 inputs |
| The containment tests cover the wider sinkhole | `go test ./test/containment`, with HTTP on 41234, TLS on 8443, SMTP on 587 and forwarding | Held |
| A workload has this under faults | `decoybench run workloads/fleet.yaml`, once | No violation in 8,579 exchanges, 517 reads of state and 69 migrations, and no flagged session. 87.6% of 129 handoffs were unnoticed. It has no SMTP script and no raw port |
| The journal has the cost at the peak | [one-machine.md](one-machine.md#cost-of-the-fleets-features-at-the-peak) | Measured at a twentieth of the peak only. Full hosts need more CPU time, and the unnoticed rate falls |

`examples/fleet.yaml` has 61 lines. `systemctl stop postgresql` removed the port from `ss` and closed network logins; after `start` and the removal of `psql`, those worked again.
