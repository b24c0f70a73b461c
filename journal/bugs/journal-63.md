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
