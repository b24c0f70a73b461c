# services-1: the start of a database shows in `ps`

State: open

- **Found by:** a model that tested an address with several services as a client.
- **Cause:** a database is imitated until its first use, and the kernel has no way to set the start time of the real process.
- **Fixed part:** `ls -la /var/lib` started both databases, 62 MB in all. A listing of that directory that is not recursive now starts none (`TestSlotStartsOnlyTheServersThatItsVisitUses`).
- **Fixed part:** `df` grew by the template, about 30 MB, and again at a move. The intercepted `statfs` now omits what a start or a seed writes, and a restored slot shows the use that it had (`TestDiskUseOmitsTheStartOfADatabase`).
  In a slot from a database's own pool, the first opening of a system table still copies it from the template: 2.9 MB for all of MariaDB's.
- **Untried:** covering `/proc/PID/stat` with a file of package `procfiles`. The host reads the same mount without crossing others, so it would lose the process's CPU time and state, which its limits and snapshots need.
- **Test:** `TestKnownIssueOfADatabaseThatShowsARecentStart`.
