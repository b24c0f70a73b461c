# journal-63: `stat` shows a replay's change and birth times

State: open

Fixed for `stat`, `ls`, `find`, `perl` and Python, with and without root. Open for other callers of `fstat`.

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-63.
- **How it showed:** with the full host paused for 5 s, both were 5 s late. A slot that is restored from disk (journal-1) likewise has new ones, and new inode numbers.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Fix for `stat` and `ls`:** they call `statx`, and ask for these two times only if they show them. The slot's filter passes just those calls to the host. A file of the binding then has its initial time. A file that was restored, applied or replayed late has its modification time, unless that is backdated beyond the machine's age. `ls -l` costs nothing more. `ls -lc` of 668 files took 0.18 s instead of 0.01 s on a loaded machine, and Node.js and Rust ask for both times in every call.
- **Fix for `find`, `perl` and Python:** they call `newfstatat`, which has no mask. Each makes one rare call at its start, at which the host patches `fstatat` in that process's copy of the C library. `find` is patched only for an expression that can use a change time. The added code repeats the call as `statx` if the change time is later than the slot's start and differs from the modification time, which in `find /` holds for the files of the binding and those of a replay. No file of the image changes.
- **What stays:** `du --time=ctime`, uploaded programs, and all three on arm64. That is unfinished, not impossible: a dynamic program needs an intercepted call at its start, which every command would pay for, and a static one its own patch. In a rootless slot the image's files have the time of their unpacking. `/proc` keeps its change time, from which the persona learner takes the slot's age. A birth time is approximate for a file that was written twice.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write itself, at once.
- **Test:** `TestStatShowsNoTimeOfTheSlot`, `TestProgramsThatCallFstatShowNoTimeOfTheSlot`, `TestReplayedFileShowsItsOriginalChangeTime`, `TestKnownIssueOfAChangeTimeThatIsTheSlots`.
- **Second reader** (a model, by reading): Agreed that no system call sets these times. The rest is an estimate of cost, not an impossibility. Left to try: measure the interception, limited to slots whose replay was late.

**Cost.** CPU time of one `exec` channel in ms, the host's process included, without and with the patch and the [answer to `sysinfo`](journal-28.md).
Four alternating runs of 300 commands, or 15 of `find`, on 20 cores of a 32-core AMD EPYC VM at a load average of 150. Only `perl` differs by more than the runs do.

| Command | Without | With |
|---|---|---|
| `uname -a` | 3.53, 3.66, 3.66, 3.54 | 3.46, 3.84, 3.74, 3.63 |
| `ls -l /etc` | 5.12, 5.23, 5.50, 4.85 | 5.13, 5.47, 5.22, 5.23 |
| `find /usr -perm -4000` | 156, 159, 165, 147 | 155, 169, 151, 158 |
| `find / -xdev -cmin -5` | 165, 161, 176, 164 | 158, 177, 169, 163 |
| `curl -V` | 15.0, 15.2, 15.8, 14.7 | 15.1, 16.1, 15.0, 14.3 |
| `perl -e 1` | 4.50, 4.71, 4.90, 4.36 | 5.36, 5.55, 5.46, 5.08 |
| `python3 -c 1` | 21.6, 22.9, 24.2, 22.0 | 23.4, 23.7, 21.6, 22.2 |

**Wrong guesses.**

- `perl` and Python both query signal 64, which seemed one hook for both. `perl` does so at its exit, and `ps` does too.
- The first version corrected `/proc` as well. The learner then took every time for the slot's, and `ls -l` escalated. The machine's own scripts need the real times too, and are not patched.
- `openat2` refuses `..` if any mount or rename of the host overlaps it. On a busy host that failed once although it was tried 64 times, so leading parents are now resolved as text.

**Other options.**

| Option | Assessment |
|---|---|
| Set the times | Impossible: no system call does, and no namespace shifts the real-time clock |
| Intercept `newfstatat` with a path | Measured with a handler that only lets the call continue, which is a lower bound. A follower with ten commands took 73, 71 and 69 ms of CPU time instead of 60, 51 and 52. `find` over 24,976 files took 1.06, 1.70 and 1.71 s instead of 0.22, 0.24 and 0.21. Three alternating runs, on 8 cores of a busy 32-core AMD EPYC VM. That slows a far more common command, on the role that saturates first. After a crash of the host's process the call would also fail, so no database could shut down |
| Intercept it only after a late replay | A filter is fixed when the sandbox boots, a later one cannot get a listener, and none can be relaxed |
| Intercept it only for `find` and `perl` | A filter sees no program's name. Their flags and addresses are also those of `rm`, `du` and the databases |
| Patch the image's C library, or those programs | Every command would pay for files such as `/etc/passwd`, or `dpkg --verify` would list three more files. Not built |
| Map their libraries at an address that the filter recognizes | It needs no machine code, but an intercepted `execve`, and then intercepts each of their calls. Not built |
| A FUSE upper layer | It would report any time, but put the host's process on the path of every write. Not built |
| A FUSE lower layer for the files of a binding | It would fix [journal-71](journal-71.md) alone. It is laborious: those files differ by address, a sandbox is mounted before it is bound, and archives, resets and the state check expect them in the upper layer. Not built |

**Review of the options** (another model, by reading, before the patch). Nothing here is impossible. Intercepting `newfstatat` was rejected for its measured cost, and a FUSE upper layer is laborious.
