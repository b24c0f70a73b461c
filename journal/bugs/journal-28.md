# journal-28: some state passes between visits

State: open

Fixed for reused slots, and open for the counters of a shared kernel.

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-28.
- **How it showed:** a reused MariaDB had the previous source's statement counters. In a reused shell, inode numbers told how many files that had created. `ss -s` counts the TCP sockets of the whole host.
- **Cause:** a reset kept the server process, and tmpfs never reuses an inode number.
- **Fix:** no server is reused, which also covers its freed heap. A shell's reset advances each inode counter by a fixed stride, and a slot that has passed it is destroyed.
- **Cost:** each speculative MySQL follower starts a server, about 100 ms of CPU. A follower that creates over 50 files is not reused. Nothing is refused or closed.
- **Second fix:** `/proc/net/sockstat`, which `ss -s` reads, has only the slot's sockets. [public-6](public-6.md) explains how it is covered.
- **Open:** `/proc/self/net/sockstat`, `/proc/vmstat`, `/proc/interrupts` and the like.
- **Why no complete fix is possible:** each process has its own `net` directory, which appears with it, so no mount can cover them all. The global files could be imitated one by one, but the kernel also shows its other users without a file: by the numbers of new pipes and sockets, and by timing. Only a kernel for each visit removes that, and a whole machine has one.
- **Test:** `TestNothingPassesToTheNextSessionOfMariaDB`, `TestInodeNumbersDoNotCountTheFilesOfAnEarlierSession`, `TestRootOnlySocketCountersExcludeOtherSlots`, `TestKnownIssueOfKernelCountersThatIncludeOtherSlots`.
- **Second reader** (a model, by reading): Agreed: a shared kernel cannot hide all its other users. The named global files could still be imitated, as `/proc/meminfo` is, which would remove the easiest triggers.
