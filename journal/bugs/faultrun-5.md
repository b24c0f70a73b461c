# faultrun-5: a late handoff changes a stored time that was read back

State: fixed

Found by an independent tester (a model), as faultrun-5. After `date > f; cat f` without a free slot, `f` had the time of the replay.

**Cause.** The slot ran `date` again, and the verifier accepts a later clock.

**Fix.** The emulator adds each text file that has received a time or a gauge to the end of its reply. A barrier writes them to the slot
before the next command, unless the number of lines differs. A copy of such a session now succeeds too. My first version showed the slot's epoch
to the handed-off session, because translation swapped the two values.

**Cost.** Up to 64 KiB more in the log for such a reply. For larger files, your own machines and a real sshd, the emulator [refuses](restore-3.md) the write.

**Rejected.** Restoring files under a real sshd. It reports no boundaries of a script, so a line's file would overwrite those of later lines.

**Tests.** `TestValuesThatWereStoredWithoutASlotKeepTheirBytes`, `TestNoTimeIsStoredWithoutASlotForARealServer`.
