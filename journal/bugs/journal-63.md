# journal-63: `stat` shows a replay's change and birth times

State: open

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-63.
- **How it showed:** with the full host paused for 5 s, both were 5 s late. A slot that is restored from disk (journal-1) likewise has new ones, and new inode numbers.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Fix for `stat` and `ls`:** they call `statx`, and ask for these two times only if they show them. The slot's filter passes just those calls to the host. A file of the binding then has its initial time. A file that was restored, applied or replayed late has its modification time, unless that is backdated beyond the machine's age. `ls -l` costs nothing more. `ls -lc` of 668 files took 0.18 s instead of 0.01 s on a loaded machine, and Node.js and Rust ask for both times in every call.
- **Why the rest stays:** `find`, `perl` and Python call `newfstatat`, which has no mask, and which the loader calls for each library of every program. They now contradict `stat`, but reveal only what they did before. A birth time is approximate for a file that was written twice.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write itself, at once.
- **Test:** `TestStatShowsNoTimeOfTheSlot`, `TestKnownIssueOfAChangeTimeThatIsTheSlots`.
- **Second reader** (a model, by reading): Agreed that no system call sets these times. The rest is an estimate of cost, not an impossibility. Left to try: measure the interception, limited to slots whose replay was late.

**Options.** A fix for most callers is possible, and was rejected for its cost.

| Option | Assessment |
|---|---|
| Set the times | Impossible: no system call does, and no namespace shifts the real-time clock |
| Intercept `newfstatat` with a path | Measured with a handler that only lets the call continue, which is a lower bound. A follower with ten commands took 73, 71 and 69 ms of CPU time instead of 60, 51 and 52. `find` over 24,976 files took 1.06, 1.70 and 1.71 s instead of 0.22, 0.24 and 0.21. Three alternating runs, on 8 cores of a busy 32-core AMD EPYC VM. That slows a far more common command, on the role that saturates first. After a crash of the host's process the call would also fail, so no database could shut down |
| Intercept it only after a late replay | A filter is fixed when the sandbox boots, a later one cannot get a listener, and none can be relaxed |
| Intercept it only for `find` and `perl` | A filter sees no program's name. Their flags and addresses are also those of `rm`, `du` and the databases |
| A FUSE upper layer | It would report any time, but put the host's process on the path of every write. Not built |
| A FUSE lower layer for the files of a binding | It would fix [journal-71](journal-71.md) alone. It is laborious: those files differ by address, a sandbox is mounted before it is bound, and archives, resets and the state check expect them in the upper layer. Not built |

**Review of the options** (another model, by reading). Nothing here is impossible. Intercepting `newfstatat` was rejected for its measured cost, and a FUSE upper layer is laborious.
