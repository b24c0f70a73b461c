# restore-3: a late replay renames a file whose name has a time

State: open

Found by an independent tester (a model), as restore-3. After `echo kept > backup.$(date +%s); ls` while no slot was free, the next
connection did not find the listed name. A time in a file with a NUL byte changes too.

**Cause.** The slot runs `date` again, and [barriers](faultrun-5.md) restore only the contents of text files.

No fix has been attempted. Renaming the file would break the handed-off session, whose variables and translated inputs have the slot's
value. Left to try: giving the replayed `date` the emulator's time, which needs a way around the vDSO.

`test/knownissues/restore/03_replay_renames_file_with_time.py` is expected to fail.

**Unfinished attempt,** not applied: eb6d8d2. The whole suite has not run on it.
