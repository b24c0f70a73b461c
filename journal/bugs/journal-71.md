# journal-71: a system file was born at the attacker's login

State: open

- **Found by:** an independent tester (a model), as journal-71.
- **How it showed:** the change and birth times of `/etc/passwd` are the start of the slot, which writes the files that depend on the address.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Why it stays:** the only other way is to answer every `stat`, `fstat` and `statx` of a slot from outside, from a table by inode. That costs two context switches for each file of an `ls -l`, which a client can time. Answering only `statx` would make `stat` contradict `find` and `perl`.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write, and the file would still be born with that slot.
- **Test:** `TestKnownIssueOfASystemFileThatIsBornWithItsSlot` is expected to fail.
