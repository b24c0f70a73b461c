# Intercepted system calls in a slot

**Problem.** We typed 70 reconnaissance sequences that are in no workload through stock `ssh`, with and without a
pty, as two users, and ended each with an escalation. 13 of the 280 handoffs aborted. Six listed `/var/log` or `/run`,
where a pty login changes file sizes; such a listing now escalates. Seven used `mktemp`: a name of four random letters is too
short to translate, and `ls /tmp` sorts different names differently. A script uploaded after a handoff could not find
a `mktemp` directory either, `mount` printed the sandbox's mounts, and `ip addr` listed only `lo`.

| Option | Objection |
|---|---|
| Replace `mktemp`, `mount` and `ip` | Their sizes and digests differ from Debian's, and each needs a bind mount |
| `LD_PRELOAD` | It shows in `/proc/self/maps` and `ldd` |
| Answer `getrandom` | Every process calls it once, and `mktemp` 9.1 does not use it for its first attempt |
| An `eth0` in every slot | Registering and removing a device takes a host-wide lock, and few sessions list the interfaces |
| seccomp notifications for a few rare calls | Chosen |

**Decision.** The slot's filter passes these calls to the machine's process, which acts and lets the call continue.
Isolation does not depend on the result.

| Call | Action |
|---|---|
| `mkdir` with mode 0700, or `openat` with exactly `O_RDWR`, `O_CREAT` and `O_EXCL`, by `mktemp` | Overwrite the random letters in its buffer with the session's next name |
| `prctl(PR_GET_DUMPABLE)` by `mount` | Overwrite libmount's path of `mountinfo`, so that it reads `/proc/mounts` |
| A netlink socket, or a UDP socket without flags | Add `eth0`, once |

Each action depends on details of Debian 12's programs. If those change, the program runs unmodified and names are
translated as before; `TestInterceptedPrograms` then fails.

A workload can no longer use the digest of a `mktemp` name as a replay that must fail; `coverage.yaml` hashes a UUID.
A program that repeats an intercepted call occupies one goroutine of the machine, outside its slot's CPU budget.

**Result.** All 280 handoffs commit. Of 40 further sequences, run with `--follower-debt 1h` so that each replay is late, one
diverged: `date +%S`, which now escalates. Another exceeded the hold because its replay contained `sleep 1`.

**Not solved.** `$RANDOM` is seeded from the clock without a system call, so the seed remains in a file that `bash.bashrc`
sources. `df`, `findmnt` and the `mount` of a user other than root make no rare call before they read the real `mountinfo`.

**Later.** With [an image](slot-image.md), libmount and `df` are patched there and the `prctl` row is gone. The filter also passes the calls that [forbid a reset](slot-reset.md), and the machine answers `statfs`, `syslog`, `sched_getaffinity`, `sethostname` and the ioctls on inode flags itself. `syslog` never continues into the kernel.
`statx` is answered too, if it asks for a [change or birth time](bugs/journal-63.md), and so is [`sysinfo`](bugs/journal-28.md).
