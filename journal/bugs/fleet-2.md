# fleet-2: removing log files in a shell took PostgreSQL down

State: fixed

- **Found by:** a model that ran `rm -rf /var/log/*` at an address with several services.
- **How it showed:** `ps` had shown the server, but each later login was closed. A full disk, or a renamed `tar`, did the same to MariaDB.
- **Cause:** an imitated server starts at its first use, in the visit's changed file system and within its quota. PostgreSQL's script wrote to its log, and waited for a line there.
- **Fix:** that script waits for `postmaster.pid`, and needs no log. A late start has the [disk reserve](../database-flush.md#disk-space), and its files then do not count toward the quota.
- **Second fix:** the scripts of a late start run copies of the image's `bash`, `tar` and `touch`, which they get as descriptors, and no other program. Without its directory in `/run`, a server gets an abstract socket, and without `/tmp` MariaDB uses `/dev/shm`.
- **A second bug on the way:** without its socket, MariaDB refused the first login. The machine tried the network only with the persona's password, which it had not installed yet. It now also tries none.
- **Rejected:** a descriptor of the image's layer in place of copies. The visit could open it through `/proc`, and its locks would reach other slots.
- **Cost:** two requests to the guest, and copies of 1.3 MB for each script.
- **Left:** a start still needs the server's own executable and libraries, and a seed the database's client. A command that names the server's path starts it first, unless an emulator has answered that command.
- **Tests:** `TestDatabasesStartWithoutLogsOnAFullDisk`, `TestDatabasesStartWithoutTheVisitsProgramsAndDirectories`.
