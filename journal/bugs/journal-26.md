# journal-26: kernel buffers exceed a slot's memory limit

State: fixed

Fixed where the host delegates a cgroup. Elsewhere only the scan applies, so the host refuses to start unless [that is allowed](journal-24.md) (`TestFullHostWithoutACgroupRefusesToStart`).

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-26.
- **How it showed:** four processes held 1,280 MiB in socket pairs.
- **Cause:** the limit counted only mapped memory.
- **Fix:** each scan adds the queues in the slot's `/proc/net`, the capacity of each Unix socket and open pipe, and 4 KiB for each descriptor. The count of Unix sockets includes closed ones whose data is unread. seccomp keeps both capacities at their defaults.
- **Regression, fixed:** charging each Unix socket its capacity killed a process at about 4,000 empty ones. `sock_diag` now gives the queued bytes of each open socket, and only those that it omits are charged their capacity.
- **Rejected:** asking each socket or pipe through `pidfd_getfd` takes locks that a program can hold.
- **Cost:** a slot with over about 14,000 pipes, 65,536 Unix sockets, or 4,000 whose peer has closed, loses a process even if they are empty. The last bound applies to all Unix sockets if the kernel lacks `unix_diag`, or the host may not enter the slot's network namespace. `SO_SNDBUF` has no effect, and `F_SETPIPE_SZ` above 64 KiB fails as for a user over quota.
- **What the scan misses:** `/proc` shows no pipe that exists only in a message, and no size of an epoll set or an inotify queue. The [slot's cgroup](../slot-cgroups.md) counts those. Sockets are measured from 48, and pipes from tables of 2,048 descriptors.
- **Test:** `TestBuffersCountTowardTheMemoryLimit`, `TestBuffersOfEmptyUnixSocketsAreNotCharged`, `TestCgroupBoundsPipesInMessages`, `TestCgroupBoundsTheProcessesOfAllUsers`, `TestNoCgroupOutlivesItsSlot`.
