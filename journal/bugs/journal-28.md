# journal-28: some state passes between visits

State: open

Fixed for reused slots, and open for the counters of a shared kernel.

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-28.
- **How it showed:** a reused MariaDB had the previous source's statement counters. In a reused shell, inode numbers told how many files that had created. `ss -s` counts the TCP sockets of the whole host.
- **Cause:** a reset kept the server process, and tmpfs never reuses an inode number.
- **Fix:** no server is reused, which also covers its freed heap. A shell's reset advances each inode counter by a fixed stride, and a slot that has passed it is destroyed.
- **Cost:** each speculative MySQL follower starts a server, about 100 ms of CPU. A follower that creates over 50 files is not reused. Nothing is refused or closed.
- **Open:** `ss -s` reads `/proc/net/sockstat`, whose `alloc`, `orphan` and `mem` Linux keeps for the whole machine. `/proc/net` is a directory of each process, so no mount covers it. `/proc/vmstat` and the like are shared too. A whole machine has its own kernel.
- **Test:** `TestNothingPassesToTheNextSessionOfMariaDB`, `TestInodeNumbersDoNotCountTheFilesOfAnEarlierSession`, `TestKnownIssueOfSocketCountersThatIncludeOtherSlots`.
