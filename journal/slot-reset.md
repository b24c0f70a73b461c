# Resetting a slot instead of destroying it

## Problem

At peak some 200 followers a second take a sandbox, and nine in ten are never promoted. In a profile of `peak.yaml` at scale 0.1 on a busy 32-core AMD EPYC VM, guests and launchers had 36% of the full hosts' samples. `pivot_root` itself had 4%, but it visits every thread of the host under the task list lock, and 14% more were in `fork`, `exit` and `wait4` at that lock. MariaDB starts took 5%.

## Options

| Option | Result |
|---|---|
| New mount and PID namespaces in a kept user and network namespace | Not built: it keeps `pivot_root` and 30 mounts for each slot |
| A new overlay for each session | Not built: it takes the mount lock, waits for RCU at each unmount, and starts with cold dentries |
| **Sweep the upper layer, then compare with the state after boot** | Chosen. A follower with one command costs 9.3 ms of CPU instead of 24.5 (`BenchmarkFollower`, one run). It creates no mount or process, and only a time namespace. |

In the same profile afterwards, guests fell from 6,498 samples to 2,212, and MariaDB from 892 to 80.

Escalated slots, PostgreSQL and followers that ran `ps` are still destroyed, and their `pivot_root` kept 2.5% of the samples. `MS_MOVE` and `chroot` had been rejected because the host's mounts would stay below the new root. So the launcher now pivots once, into a tmpfs with only a `hidepid` procfs and a read-only sysfs, and each guest covers its copy of that. No path leads below a covered root, and programs cannot unmount. A start and destruction fell from 24.3, 22.2 and 22.2 ms of CPU to 19.2, 19.5 and 16.5, on a busy host. Rootless guests still pivot.

## Review: shell slots

The property is that no byte chosen by one session, and nothing that names its source or target, is observable by the next. Two independent conditions must both hold.

**The input was harmless** (`full/speculative.go`). The slot was never claimed, had one session, as `root`, and every input had `protocol.Emulated`, or only closed something. The flag is positive: the proxy sets it when the bundled emulator has answered the input completely, or it runs no program. So no attacker's code has run.

**The state is provably initial** (`sandbox/reset.go`, `guest/reset.go`). This part does not trust the flag. Any error destroys the slot.

| State | Treatment |
|---|---|
| Late requests of the old session | Its handle's control connection is revoked first, and its pipes and terminals are closed. The next session gets a new handle. |
| Processes, and their locks, timers and descriptors | Killed, and reaped until `wait4` gives `ECHILD` |
| New files in `/`, `/run`, `/dev`, `/dev/shm` | Removed. The baseline has no writable regular file: `/etc/passwd`, `.bashrc`, `wtmp` and the like are created by each binding. |
| Changed or removed files of the image | They leave a whiteout or a merged directory in the upper layer, which fails the comparison. |
| Baseline directories, links and devices | Path, order, inode number, mode, owner, size of the attribute list and inode flags are compared. Each binding sets their times. |
| Removed files that are still open | Free blocks and inodes of each file system are compared. |
| Terminals | `/dev/pts` is compared. |
| Host name, boot time, last PID, UUIDs, `mktemp` names | Set by each binding |
| Network counters, routes, `TIME_WAIT`, `eth0` | Every socket but `AF_UNIX` is reported by seccomp, and forbids the reset. Without a seccomp listener nothing is reset. |
| Unix sockets in flight | `/proc/net/unix` is compared. |
| System V IPC and POSIX queues; `chattr +i`; synthetic processes | Reported likewise, and forbid the reset |
| Keyrings, mounts, sysctls | Unreachable: seccomp, capabilities, a read-only `/proc/sys` |
| Process 1 | Its heap has old command lines, but it cannot be traced, and the `/proc` directories of all its threads are covered. Its resource limits and thread count are compared. The kernel refuses changes to its scheduling, because it has more capabilities. |

What does pass is counters without content: tmpfs inode numbers continue, so a visitor can estimate how many files earlier sessions created, as on any server. Birth times of directories show when the sandbox started. Cache timing is shared by all slots anyway.

`TestNothingPassesToTheNextSessionOfASandbox` runs 18 commands that falsely carry the flag. It compares the next session's inventory with a new sandbox's, and asserts which sandboxes were reused. It fails without the sweep, without the comparison, and without the seccomp reports. Writing it found that `/proc/locks` showed the host's open file description locks to every slot; that file is now covered. The first version recorded its baseline before `/etc` had been copied up, so it reused nothing, and tried to delete all of `/etc` first.

## Review: MariaDB

The server keeps running. Every packet must be `COM_QUIT`, `COM_PING` or one statement of a short allow-list that reads no table and sets only session variables (`full/recycle.go`). The login must be `root`, since another name creates an account.

| State | Treatment |
|---|---|
| Session variables, the process list | They end with the connection. A query over loopback confirms that it is gone. |
| The source in `/proc/net/tcp` | The connection is reset, not closed. Without that the test finds it in `TIME_WAIT`. |
| "Aborted connection" in the error log | The log is discarded after the start. |
| Freed heap | It may hold old statements. Reading it needs native code in the server, whose account cannot write the plugin directory. Rootless slots, where it can, are not reused. **A memory-disclosure bug in MariaDB would expose it.** |
| Status counters and connection ids | They continue, as on a server with other clients. |

PostgreSQL is never reused. A temporary table leaves its name in dead catalog rows and the WAL, shared memory keeps the last query and client address, and a superuser can read both with `COPY ... PROGRAM`. Its starts had 13 to 20% of the samples afterwards. Restoring its catalog caches from the template, in place of two warm-up connections, cut 12 slots' CPU from 1258, 1194 and 1076 ms to 1008, 997 and 903, and made an open 2 ms slower (7 instead of 5).

## The reserve

A lazy slot used to greet without a sandbox, so a committed handoff could wait for a start, or fail. Now only a speculative slot is lazy, and its claim returns once it has a sandbox. Speculation takes only what exceeds the reserve and otherwise waits for a start, of which two run at once. Starting at nice 10 had shown no gain and holds kernel locks for longer, so it was removed.

**Later.** MariaDB is no longer reused, and a reset skips inode numbers: see [journal-28](bugs/journal-28.md).

## Rules in detail

Each machine reserves eight ready shell slots and one of each server for escalated sessions. Speculation never takes them. Its replays run after other work (Linux 6.12).
Under load, a pool grows to twice the recent peak of slots that were taken and not yet replaced, up to 36 shell slots or nine of a server. It shrinks within minutes.

A slot that answered an attacker is destroyed. So is every server's. A shell that only replayed is [reset and reused](slot-reset.md) if every
input was emulated, nothing used the network or IPC, it created at most about 50 files, and after removing its processes and files it equals its state after boot.
