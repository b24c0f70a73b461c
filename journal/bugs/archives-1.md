# archives-1: a snapshot interrupts system calls

State: open

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** `epoll_wait`, and a read with `SO_RCVTIMEO`, failed with `EINTR` a second after a logout or in a silent command.
- **Cause:** `PTRACE_INTERRUPT` wakes a thread as a signal does, and the kernel does not restart those calls.
- **Fix:** on amd64 the tracer replaces `EINTR` with `ERESTARTNOHAND`, so only a handler ends the call.
- **Left:** the repeated call has its whole timeout again, and a blocked write that has made progress returns its count. On arm64 the result has overwritten the first argument, so nothing is repeated. Leaving sleeping threads alone, and discarding the snapshot if one has run, would avoid all three; that was not tried.
- **Test:** `TestSnapshotInterruptsNoSystemCall`, `TestKnownIssueOfASnapshotThatShortensABlockedWrite`.
