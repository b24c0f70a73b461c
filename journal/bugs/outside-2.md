# outside-2: a traced program ran during a snapshot, and the archive lacked confirmed files

State: fixed, except that a host without a cgroup of version 2 takes no snapshot beside such a program

- **Found by:** a model that compared the code with ptrace(2).
- **How it showed:** a daemon called `PTRACE_TRACEME`, and renamed a directory between two parents. After the host's loss, 4 of 8 visits had none of their 20 files.
- **Cause:** a thread with a `TracerPid` cannot be seized, and was taken for one that waits for its tracer. Only sleeping threads were checked afterwards.
- **Fix:** [each snapshot is checked](../snapshot-check.md) against the scheduler's counts for every thread. A process that cannot be seized is stopped by the cgroup freezer.
- **Same mistake:** a program that the guest started between the freeze and the walk, and a thread in an uninterruptible sleep, were not checked either. The check covers both.
- **Cost:** about 0.3 ms for a shell's snapshot, which is within the noise. The freezer ends a traced program's `epoll_wait` with `EINTR`.
- **Left:** a rootless host has no freezer unless its cgroup is delegated. Its snapshots fail, with that reason, while a traced program runs without sleeping.
- **Test:** `TestSnapshotOfATracedProgramIsOneInstant`, `TestProgramThatStartsAndExitsDuringASnapshotTearsIt`. `TestProgramThatIsNotStoppedTearsNoSnapshot` expects the failure without root.
