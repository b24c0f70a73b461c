# triage-13: a bundle had no warning although the log had lost a part of its visit

State: fixed

Found by an independent tester (a model), at 5e986ed4.

- **Symptom:** one of two connections, and no warning in the file.
- **Cause:** a lost connection leaves no gap in the others, and the log's loss was reported only by the command's status.
- **Fix:** the bundle itself checks the index's update, the log's loss, and a loss accepted since the visit's start, also from the console.
- **Cost:** after an accepted loss, the bundle of every earlier visit has a warning, since nothing says whose records were lost.
- **Test:** `TestEvidence/lost_disks`.
