# record2-1: a TIME_WAIT socket on the standby prevented a takeover

State: fixed

Found by an independent tester (a model). 5e986ed4 has it too.

- **Symptom:** clients without TCP timestamps that reused a source port were reset with their proxy, 15 of 15.
- **Cause:** the standby had the tuple's earlier connection in TIME_WAIT. Without a timestamp the kernel does not replace that, so the restore's `connect` failed.
- **Fix:** after that error, the restore destroys the tuple's closed socket and connects again. It looks that one tuple up, since a dump for each session would let clients slow a takeover.
- **Test:** `TestRestoreReplacesAClosedSocketButNoOpenOne`.
