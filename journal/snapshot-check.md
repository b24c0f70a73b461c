# Checking a snapshot

## Problem

The freeze listed the states in which a thread supposedly cannot write, and [outside-2](bugs/outside-2.md) was an omission from that list. A torn snapshot must never count as current, whatever the freeze has missed.

## What is checked

| Option | Assessment |
|---|---|
| Walk the files before and after, and compare change times | A design review's proposal, at 3 µs for each entry and walk. A shared mapping changes no time, and two changes within a tick of the file clock have the same one. |
| Also compare checksums | Reads everything twice, and misses a value that returns to its first one. |
| **Compare the threads** | Chosen. A file changes only if a thread executes. That thread then runs, has a new context switch, has exited, or has taken a new PID. It costs two reads of `/proc` for each thread, before and after. |

`State: S` is no proof that a thread has left its CPU: `wait4` with `WNOHANG` sets it for a moment, with no context switch. A read of `/proc/TID/syscall` waits until the thread is off its CPU, or says `running`, so it precedes the read of the counts. That case is from reading the kernel, and was not observed.

`BenchmarkSnapshot`, three alternating runs on a 32-core AMD EPYC VM at a load average of 50, in ms:

| Slot | Before | With the check |
|---|---|---|
| Shell | 5.0, 3.6, 3.9 | 4.5, 3.8, 4.6 |
| MariaDB | 83, 72, 88 | 81, 93, 80 |
| PostgreSQL | 280, 255, 260 | 239, 239, 234 |

## Stopping a thread that has a tracer

The check alone would leave a busy traced program's visit without any archive. Only the chosen option was built.

| Option | Assessment |
|---|---|
| `SIGSTOP` | The tracee waits for its tracer, and `SIGCONT` does not end that. After `PTRACE_TRACEME` the tracer is usually a shell, which never continues it. |
| Emulate `PTRACE_TRACEME` | The call of a debugger's child looks the same. |
| The freezer of cgroup version 1 | A frozen process survives `SIGKILL`, so a crash of the host would block the slot's shutdown for good. |
| **The freezer of version 2** | Chosen. It needs no controller, so hosts with version 1 have it too. Only processes that `ptrace` refuses are moved, since a move takes a machine-wide lock and interrupts system calls. |
