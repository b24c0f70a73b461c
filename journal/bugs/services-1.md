# services-1: the start of a database shows in `ps`

State: fixed

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** a database is imitated until its first use, and the kernel has no way to set the start time of the real process.
- **Fixed part:** `ls -la /var/lib` started both databases, 62 MB in all. A listing of that directory that is not recursive now starts none (`TestSlotStartsOnlyTheServersThatItsVisitUses`).
- **Fixed part:** `df` grew by the template, about 30 MB, and again at a move. The intercepted `statfs` now omits what a start or a seed writes, and a restored slot shows the use that it had (`TestDiskUseOmitsTheStartOfADatabase`).
  In a slot from a database's own pool, the first opening of a system table still copies it from the template: 2.9 MB for all of MariaDB's.
- **Fix of the start time:** after each start, the guest covers `/proc/PID/stat` of the server and its workers with a copy that has the imitation's start time. A cover ends with its process. The host reads `task/PID/stat` instead, and the CPU time of all threads from the unlisted directory of another thread.
- **Rejected:** a file of package `procfiles`, whose counters would advance. It needs root, and fails after a crash of the host's process.
- **Cost:** up to six mounts for a server. Its CPU time stands still in `ps` and `top`, unless they list threads. PostgreSQL's backends, which do the work, are not covered.
- **Left:** the first use still takes 0.3 s.
- **Test:** `TestRealDatabasesShowWhatTheirImitationsHaveShown`.
