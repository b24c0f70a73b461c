# Upgrades and a first installation, checked as a user

The fixtures in `test/compatibility` have no live visits, and no test follows the changelog's steps. This check ran the three
releases' own executables in labs, with stock clients, and opened their directories with the new build. A model that wrote none
of the code ran it, on a 32-core Xeon under other load, so it has no timings. Each case ran once.

## Stored data

Each release served OpenSSH, `scp` (300 kB), `psql`, `mariadb`, `mbpoll` and `swaks` with an attachment, including handoffs and a download.
"Equal" means that every field of the old output has the same value in the new one. Transcripts, recordings, wire exports and files
were compared byte by byte; for the 55 sessions of 8d213c5, the transcripts, recordings and wire exports of the first 12.

| Data | 8d213c5 | 151484b | cf83a1b |
|---|---|---|---|
| Session list, from the old index directory | 55 equal | 10 equal | 10 equal |
| Transcripts and recordings | Equal | Equal | They now also show SQL command tags, the environment and the mail, and omit PostgreSQL's Terminate |
| Cowrie events | 753 equal | 128 equal | Of 82, 10 are now `decoysplice.request`, as the changelog says. The attachment is one more |
| Exported files | 115 equal | 24 equal, and 3 more that an emulator wrote | 2 equal, and the attachment |
| STIX indicators | All 55 | All 11 | All 10 |
| TCP payloads in pcapng | Not compared | Equal | Equal |
| Cowrie checkpoint | No repeated line | Resumed file has as many lines as a whole export, none repeated | The same |
| Webhook checkpoint | Only the new escalation and URL are posted | The same | Had none |
| S3 archive, every segment evicted, index deleted | 10 sessions equal | The same as from the disk | The same as from the disk |
| Lab deployment and persona | Valid; `persona learn --update` works | Valid | `config check` names the persona's update, and `lab start` makes it |
| The deployment file of `init`, with that persona | Valid | Valid | Valid |
| A handoff after the upgrade | Yes | Yes | Yes |
| Visits | See below | Start again without files, as the changelog says | The same |

The new build was ede52d31, and e4d91d46 for the archives, the persona's update, 8d213c5's webhook and the second run below.
No node logged an error; the logs of the archive and password runs were not searched.

### Visits of 8d213c5

- 52 departed visits, on hosts with 12 suspended slots, returned with their files, an upload's digest, file times to the nanosecond,
  a new user, a changed root password, both databases' rows and a Modbus register. A new source saw none of it.
- A second run, on a copy of that directory, added four visits whose writes were only in the proxies' `backups`, because the full
  machines were drained. After the corrected step 1 they had their files too, and so did the earlier visits.
- Passwords that `ALTER ROLE` and `ALTER USER 'root'@'%'` had changed still replaced the persona's.
- With SSH, PostgreSQL and MySQL on one address, a source's three old slots kept their data and took further writes, also across kills
  of a full host and both agents. They [stay separate](one-machine.md), and a new source's shell has the local PostgreSQL.

## A fresh clone

The clone had no other directory beside it. The machine already had the Debian packages, the image and Go's caches.

| Step | Commit | Result |
|---|---|---|
| `make demo` | e0ece4ba | 11 handoffs, no violation, and a clean working tree |
| `make deb`, then `dpkg -x` elsewhere, with the clone moved away | 19b0f1d2 | The executable runs the tutorial. No unit was started |
| The tutorial on a terminal, as root and as `nobody` | 19b0f1d2 | Every step has the stated result. The console's page was only fetched |
| Its virtual machines, as root, without KVM | 19b0f1d2 | `lab up` took 2 min 45 s. The handoff, programs and deleted script are as stated |

## Finds

1. **Upgrade step 1 failed as written.** It drained every proxy, and 8d213c5 refuses the last one. The step now stops the traffic, and drains
   and undoes one proxy at a time. For a sole proxy it waits for two gauges. They were already 0 in the one run of that, and
   `visit_copies_pending` of an undrained proxy omits the backups that its earlier crash has left.
2. **The package lacked `examples/fleet.yaml`**, to which the manual links, since the Makefile's pattern took only subdirectories.
   `TestPackageHasWorkingExecutableAndRestrictedUnits` now compares the directory.
3. **Open:** a guest reported a written file 0.4 to 0.6 s after the command. A `lab down` sooner than that left the report out of the log.
   The tutorial's script was missing when its lines ran without a pause, and present in three of three runs with one.
4. **A wrong guess:** after `ALTER USER CURRENT_USER() IDENTIFIED BY`, the old password works and the new one does not. That looked like
   a loss in the upgrade, but both builds do it, and so does a plain MariaDB 10.11.19.

Not checked: an upgrade of installed systemd units, of several machines, of guests, or of a lab with `--real`.
