# archives-1: a snapshot interrupts system calls

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** `epoll_wait`, and a read with `SO_RCVTIMEO`, failed with `EINTR` a second after a logout or in a silent command.
- **Cause:** `PTRACE_INTERRUPT` wakes a thread as a signal does, and the kernel does not restart those calls.
- **Fix:** on amd64 the tracer replaces `EINTR` with `ERESTARTNOHAND`, so only a handler ends the call.
- **Second fix:** a sleeping thread is left alone. If its count of context switches has changed by the end, the snapshot is discarded. The next attempt spares only the threads that have slept since the first. A stopped thread has therefore begun its call during those attempts, and its timeout grows by no more than they took. Earlier, the third attempt stopped all, and so did the first beside a database; now only the server's own threads are always stopped.
- **Third fix:** a stop ends a blocked `write`, `writev`, `sendto`, `sendmsg`, or a receive with `MSG_WAITALL`, with the count so far. The tracer stays attached to such a thread, makes it transfer the rest, and returns the sum. A signal with an effect ends the call as it would have; one that the program ignores, which wakes only a tracee, does not. A later snapshot treats the thread as frozen, since it is detached only between snapshots.
- **Rejected:** `ptrace`, `SIGSTOP` and the freezers all wake a thread as a signal does, and the upper layer's tmpfs has no snapshots. Never stopping a thread that keeps waking would leave its visit without an archive.
- **Left:** after eight discarded attempts, each by another long sleeper, the ninth stops all threads, which bounds what one visit can cost. Beyond 1,024 waiting tracers on a host, a write is short again. On arm64 the result has overwritten the first argument, so nothing is repeated; a fix needs a machine to test it on.
- **Test:** `TestSnapshotInterruptsNoSystemCall`, `TestSnapshotLeavesABlockedWriteAloneAndDetectsItsEnd`, `TestSnapshotStopsOnlyTheSleepersThatHaveWoken`, `TestSnapshotShortensNoBlockedTransfer`.
