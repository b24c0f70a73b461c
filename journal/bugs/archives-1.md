# archives-1: a snapshot interrupts system calls

State: open

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** `epoll_wait`, and a read with `SO_RCVTIMEO`, failed with `EINTR` a second after a logout or in a silent command.
- **Cause:** `PTRACE_INTERRUPT` wakes a thread as a signal does, and the kernel does not restart those calls.
- **Fix:** on amd64 the tracer replaces `EINTR` with `ERESTARTNOHAND`, so only a handler ends the call.
- **Second fix:** a sleeping thread is left alone. If its count of context switches has changed by the end, the snapshot is discarded, and the next stops that thread. A third stops all.
- **Left:** a thread that is stopped repeats its call with the whole timeout, and a blocked write that has made progress returns its count. On arm64 the result has overwritten the first argument, so nothing is repeated. That applies to a thread that woke, and in a database's slot, whose threads wake several times in each snapshot.
- **Why that stays:** `ptrace`, `SIGSTOP` and the freezer of cgroup v2 all wake a thread as a signal does, and the upper layer's tmpfs has no snapshots. Never stopping a thread that keeps waking would leave its visit without an archive.
- **Test:** `TestSnapshotInterruptsNoSystemCall`, `TestSnapshotLeavesABlockedWriteAloneAndDetectsItsEnd`, `TestKnownIssueOfASnapshotThatShortensABlockedWrite`.
