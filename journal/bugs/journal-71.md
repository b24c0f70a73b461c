# journal-71: a system file was born at the attacker's login

State: open

- **Found by:** an independent tester (a model), as journal-71.
- **How it showed:** the change and birth times of `/etc/passwd` are the start of the slot, which writes the files that depend on the address.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Fix for `stat` and `ls`:** they call `statx`, and ask for these two times only if they show them. The slot's filter passes just those calls to the host. A file of the binding then has its initial time. A file that was restored, applied or replayed late has its modification time, unless that is backdated beyond the machine's age. `ls -l` costs nothing more. `ls -lc` of 668 files took 0.18 s instead of 0.01 s on a loaded machine, and Node.js and Rust ask for both times in every call.
- **Why the rest stays:** `find`, `perl` and Python call `newfstatat`, which has no mask, and which the loader calls for each library of every program. They now contradict `stat`, but reveal only what they did before. A birth time is approximate for a file that was written twice.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write, and the file would still be born with that slot.
- **Test:** `TestStatShowsNoTimeOfTheSlot`, `TestKnownIssueOfAChangeTimeThatIsTheSlots`.
- **Second reader** (a model, by reading): Not agreed: the cost of interception is unmeasured, and is not the only way. Left to try: serve the identity files from a FUSE lower layer, which reports any change time, and from Linux 6.6 a birth time. A write would copy a file up and renew both, as the rename by `passwd` does on a real server.
- **Options:** [journal-63](journal-63.md) lists them, with the measured cost of interception. The FUSE layer is possible and laborious.

**Review of the options** (another model, by reading). A fix is only laborious.
