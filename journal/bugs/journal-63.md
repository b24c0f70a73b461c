# journal-63: `stat` shows a replay's change and birth times

State: open

- **Found by:** the project's own records. An independent tester (a model) reproduced it, as journal-63.
- **How it showed:** with the full host paused for 5 s, both were 5 s late. A slot that is restored from disk (journal-1) likewise has new ones, and new inode numbers.
- **Cause:** Linux takes both times from the real-time clock. No system call sets them, and a time namespace does not shift that clock.
- **Why it stays:** the only other way is to answer every `stat`, `fstat` and `statx` of a slot from outside, from a table by inode. That costs two context switches for each file of an `ls -l`, which a client can time. Answering only `statx` would make `stat` contradict `find` and `perl`.
- **Escalating first does not help:** no emulator shows either time, so there is no earlier reply to withhold. A slot would have to run every write itself, at once.
- **Test:** `TestKnownIssueOfAFileThatIsBornAtItsReplay` is expected to fail.
- **Second reader** (a model, by reading): Agreed that no system call sets these times. The rest is an estimate of cost, not an impossibility. Left to try: measure the interception, limited to slots whose replay was late.
