# journal-71: a system file was born at the attacker's login

State: open

- **Found by:** an independent tester (a model), as journal-71.
- **How it showed:** the change and birth times of `/etc/passwd` are the start of the slot, which writes the files that depend on the address.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Why it stays:** the only other way is to answer every `stat`, `fstat` and `statx` of a slot from outside, from a table by inode. That costs two context switches for each file of an `ls -l`, which a client can time. Answering only `statx` would make `stat` contradict `find` and `perl`.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write, and the file would still be born with that slot.
- **Test:** `TestKnownIssueOfASystemFileThatIsBornWithItsSlot` is expected to fail.
- **Second reader** (a model, by reading): Not agreed: the cost of interception is unmeasured, and is not the only way. Left to try: serve the identity files from a FUSE lower layer, which reports any change time, and from Linux 6.6 a birth time. A write would copy a file up and renew both, as the rename by `passwd` does on a real server.
