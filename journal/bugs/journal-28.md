# journal-28: some state passes between visits

State: open

Fixed for reused slots, and open for the counters of a shared kernel.

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-28.
- **How it showed:** a reused MariaDB had the previous source's statement counters. In a reused shell, inode numbers told how many files that had created. `ss -s` counts the TCP sockets of the whole host.
- **Cause:** a reset kept the server process, and tmpfs never reuses an inode number.
- **Fix:** no server is reused, which also covers its freed heap. A shell's reset advances each inode counter by a fixed stride, and a slot that has passed it is destroyed.
- **Cost:** each speculative MySQL follower starts a server, about 100 ms of CPU. A follower that creates over 50 files is not reused. Nothing is refused or closed.
- **Second fix:** `/proc/net/sockstat`, which `ss -s` reads, has only the slot's sockets. [public-6](public-6.md) explains how it is covered.
- **Third fix:** the FUSE files also cover `vmstat`, `diskstats`, `interrupts`, `softirqs`, `pressure`, `file-nr` and `pty/nr`, which follow the host model, and `zoneinfo`, `buddyinfo`, `cgroups` and the counts of inodes and dentries, which keep their contents from before the first slot. Starting and destroying a sandbox took 28.6, 27.9 and 23.5 ms of CPU time, against 25.5, 25.6 and 24.6 without these 15 mounts, on 8 cores of a busy 32-core AMD EPYC VM. A reset costs no more mounts.
- **Fourth fix:** `sysinfo` follows the host model. It had shown the host's memory, load and count of tasks, also through `getconf _PHYS_PAGES`. Each bash calls it, from `qsort`, which only chooses an algorithm by it. The filter recognizes that call by the count of builtins in a register, and fails it without a notification. Imitating it therefore reads nothing. Another build of bash would only pay for a notification. [journal-63](journal-63.md) has the measurement, which shows no cost for a shell.
- **Open:** the channels of the table below. Contention cannot be hidden. The counters are unfinished: `/sys` needs more mounts for each sandbox, and the others an intercepted call in every program.
- **Test:** `TestNothingPassesToTheNextSessionOfMariaDB`, `TestInodeNumbersDoNotCountTheFilesOfAnEarlierSession`, `TestRootOnlySocketCountersExcludeOtherSlots`, `TestRootOnlyGlobalCountersExcludeOtherSlots`, `TestRootOnlySysinfoAgreesWithProc`, `TestKnownIssueOfKernelCountersThatIncludeOtherSlots`.
- **Second reader** (a model, by reading): Agreed: a shared kernel cannot hide all its other users. The named global files could still be imitated, as `/proc/meminfo` is, which would remove the easiest triggers.

| Channel | Option | Assessment |
|---|---|---|
| `/proc/PID/net/sockstat`, `protocols` and `softnet_stat` | A mount | Impossible: each process gets its own directory when it starts |
| | Serving all of `/proc` by FUSE | Possible, and laborious. Every `ps` and every `/proc/self` would wait for the host's process, and links such as `fd/N` could not be imitated |
| Counters in `/sys/kernel` | More mounts | Possible, and not built, since the next two rows remain |
| The inode numbers of new pipes and sockets | Intercepting `fstat` and `readlink` | The first has [the cost in journal-63](journal-63.md), and `/proc/net/unix` shows them too |
| Contention for processors, caches and locks | None on a shared kernel | A whole machine has its own kernel, but shares the processors too |

**Review of the options** (another model, by reading). A fix is impossible for contention, and laborious for every counter. The table omits intercepting `openat` for reading, which could substitute a file for `/proc/PID/net/sockstat` at a cost for every open. It was not measured.
