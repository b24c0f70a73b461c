# restore-3: a late replay renames a file whose name has a time

State: fixed

Found by an independent tester (a model), as restore-3. After `echo kept > backup.$(date +%s); ls` while no slot was free, the next
connection did not find the listed name. A time in a file with a NUL byte changes too.

**Cause.** The slot runs `date` again, and [barriers](faultrun-5.md) restore only the contents of text files.

**Fix.** The emulator treats a time that no barrier restores as unsupported: in a name, in a binary file, past 64 KiB or 64 files in a reply,
or for an external machine. A slot runs the command. Without one, it is rolled back and fails, so no such write is confirmed.

**Rejected.** Renaming the file would break the handed-off session, whose variables and translated inputs have the slot's value.
Giving the replayed `date` the emulator's time needs a way around the vDSO.

**Cost.** Such a command gets a fork error while no slot is free, and always if `escalate_unsupported` is off.

**Tests.** `TestWritesSurviveInputsThatNoReplayRepeats`, `TestTimeIsNotStoredForExternalMachines`, `TestTimeIsNotStoredInAName`.
The last has two commands of `TestIrreproducibleResultEscalatesButIsAnswered`, which required that the emulator create such a name.
