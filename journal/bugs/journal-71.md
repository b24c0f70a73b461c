# journal-71: a system file was born at the attacker's login

State: open

Fixed for `stat`, `ls`, `find`, `perl` and Python. Open for other callers of `fstat`.

- **Found by:** an independent tester (a model), as journal-71.
- **How it showed:** the change and birth times of `/etc/passwd` were the start of the slot, which writes the files that depend on the address. `find / -cmin -10` listed them.
- **Cause, fix, tests and what stays:** those of [journal-63](journal-63.md). A file of the binding has its initial time.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write, and the file would still be born with that slot.
- **A fix for every program** is unfinished, not impossible. A second reader (a model, by reading) proposed a FUSE lower layer for these files, which can report any change time. A sandbox is mounted before it is bound, each failed lookup in `/etc` would wait for the host's process, and a slot could not be saved after that process's crash. It was not built.
