# A sandbox per slot

## Problem

A handoff needs real software with private state. At peak, followers use some 200 slots a second, and a quarter of escalations come on the first command, with 20 ms for the whole handoff. The emulator must also reproduce what `ps aux`, `df` and `/proc` show, so those cannot vary between slots or reveal the product. The lab must do all this without root.

All times are from a 32-core AMD EPYC VM on Linux 7.3, loaded by other builds (load average 10 to 31 unless stated). Compared versions ran alternately, three times each, in a test binary that also linked the command line and the control plane.

## What serves the shell

An sshd per slot takes 60 to 71 ms from acquisition to login (load average 46), and its forks make PIDs unpredictable. It remains as `--real`. The default is a guest, process 1, that takes the proxy's messages and starts bash itself: 1.5 to 2.3 ms.

A test runs the same commands under both. `env`, `stty -a`, signal masks and `who` agreed at once. It found two mistakes. sshd prints the message of the day only for a connection's first program, whereas the guest printed it for every shell. And an sshd started in advance kept the host's boot time, because a time namespace's offsets are frozen when its first process enters. sshd now starts after the slot is bound.

## Cost of a slot

| Version | Acquire and open (ms) | CPU per slot (ms) |
|---|---|---|
| First | 3.3 to 3.8 (two runs) | 29.4 to 31.4 |
| `rt_sigaction` in place of `signal.Notify` for 64 signals | 3.4 to 4.2 | 25.8 to 27.1 |
| Experiment: 200 MB of heap in the machine process | 8.3 to 11.4 | 36.7 to 47.0 |
| Experiment: refill delayed by 20 ms | 1.4 to 1.6 | 25.2 to 28.2 |
| Experiment: that delay, and no synthetic daemons | 1.2 to 1.6 | 18.4 to 21.5 |
| **Launcher process** | **1.5 to 2.3** | 24.6 to 25.7, without the launcher's own |
| Rejected: zombies made by running `true` | 1.5 to 2.2 | 27.4 to 29.2, likewise |

- `signal.Notify` makes two thread switches for each signal. Process 1 needs no handlers: the kernel drops signals from its own namespace that it does not handle.
- The first guess for the slow acquisition was the file writes and the mount that bind a slot. The cause was the refill that the acquisition triggers. Go cannot use vfork with `CLONE_NEWUSER`, and a full fork stalls the whole machine process, live sessions included. Delaying the refill fixes only the benchmark. A small launcher process now forks the guests with `CLONE_PARENT`.
- vfork and exec of `true` looked cheaper than six forks of the guest. It was 3 ms slower.

25 ms is the CPU time of about nine exec channels on this VM, so 200 slots a second take five cores across the cluster. That is well above a bare set of namespaces. In the first version's profile, extracting the image took 15%, other packages' initialization 9%, and creating namespaces 4%. An overlay root and a separate small guest executable were not tried.

Each cycle of acquire, open, one exec channel and destroy ran at 160 a second in one process (load average 42), and at 216 a second in three (the host was saturated, load average 49 to 98). All 12,000 slots had the planned PID and the same process list.

## Looking ordinary

`/proc` lists only real processes, and real daemons would cost memory and vary in RSS. The guest creates a zombie at each daemon's PID and mounts a static directory over its `/proc` entry, and over `/proc/1`. `move_mount` can cover a symbolic link, which gives a static `/proc/mounts`. Nothing can cover `/proc/self/mountinfo` for every process, so `mount` still shows the real mounts.

Reading the first slot's output found three faults:

- Two descriptors that the test had inherited from its shell were open inside the slot, because Go closes only its own on exec. The guest now calls `close_range`, and a test leaks one on purpose.
- `df` began with `/usr`, because the mount table is in order of creation.
- Bound device nodes added a `devtmpfs` row. As root, the machine now prepares a tmpfs with real nodes, as it does an ID-mapped `/usr` whose files belong to root. Neither is possible without root.

## Limits without cgroups

A rootless lab has no delegated cgroup, so limits had to work without one. `RLIMIT_NPROC` counts per user namespace, and tmpfs bounds disk and inodes. No resource limit covers the sum of several processes' memory, so the guest polls. That costs 0.85 ms of CPU a second in a slot with an idle shell. It is weaker than a cgroup, which remains the better mechanism where one is delegated.

## Databases

A shared server would show other sessions' databases, and would run `COPY ... PROGRAM` outside the slot. Each slot therefore has a server, started from a cached tar archive. Small WAL segments and redo logs keep the files to 31 MB for PostgreSQL and 24 MB for MariaDB. Either starts and stops in about 125 ms. PostgreSQL refuses to run as root, and a rootless sandbox has one user id; that id is mapped to `postgres`, and the guest gets its capabilities through the ambient set.

## Rules in detail

A session sees:

- The address's host name, boot time, load, daemon PIDs, file times, login history and `eth0` with its traffic, and the emulator's PIDs and `mktemp` names.
- The address's [hardware, users and bait](../docs/personas.md#variety-and-roles), or else four CPUs, 8 GB of memory and a 40 GB disk, on any host. The kernel version is the persona's, which learns that of the image's `/boot`, except on a whole machine.
- Counters of memory, disks, interrupts, pressure and open files in `/proc` that no other slot affects.
- Its own address and login name. An unknown SSH user gets an account, and an unknown SQL user becomes a superuser.
- The login shell that its visit has set. Until then an account of the image gets bash, even one with `nologin`, except from a real sshd.
- Imitated kernel threads and daemons, and the [servers of the address](../docs/visits.md#several-services). `systemctl` is a script that really runs a unit's `ExecStart`.

| Resource | Mechanism |
|---|---|
| Namespaces | User, mount, PID, UTS, IPC, network, cgroup and time |
| User ids | 65,536 per sandbox, from 805,306,368; never the host's root |
| Capabilities | Root keeps 11, without `CAP_SYS_ADMIN`, `CAP_NET_ADMIN` and `CAP_SYS_PTRACE`. The machine performs `chattr +i` and `hostname` for it. |
| System calls | seccomp refuses nested user namespaces, BPF, io_uring, keyrings, memfd, perf, userfaultfd, 32-bit ABIs and unusual socket families. |
| Network | `eth0` has no peer. |
| Disk | 1 GiB of changes and 65,536 inodes, plus 124 MiB in `/run` and `/dev`, all in host memory |
| Processes | About 1,024, with threads |
| cgroup | At most 2.1 GiB of memory in all, with files and kernel objects; 1,136 tasks of all users; four CPUs, with the weight of one program |
| Memory | 1 GiB, polled, with socket queues, descriptors, and the capacity of pipes and of closed Unix sockets that still have a peer. The largest process is killed. |
| CPU | A slot gets only idle time past half a core on average, or while busy slots outnumber half the cores. Sources share that time. |

Processes can exceed their 1 GiB for up to 5 s, within the limit of the cgroup. With `--real`, the PIDs of the processes of sshd are translated instead of equal.

A slot has one user id, which owns all files, so `chown`, `su`, cron jobs and `chattr +i` fail, and `--real` is refused. As without `/dev/fuse`, load, memory, the kernel's counters and `/proc/sys/kernel` are the host's, `eth0` has no traffic, `/sys` is read-only, and UUIDs escalate. Logins other than `root` start on demand, without IPC limits. A busy program's low priority is permanent, and ineffective with scheduler autogroups.

`make guest && go test -tags embedguest ./internal/decoy/full -run '^$' -bench .` measures CPU time. On a 32-core AMD EPYC VM, a replayed command takes 4.6 ms, reset included. Starting and destroying a sandbox takes 18 ms, and a database server about 100 ms more.
