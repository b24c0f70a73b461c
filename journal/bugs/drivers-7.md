# drivers-7: on an overloaded host, a replayed Ctrl-C discards a line that `cat` had written

State: fixed

- **Found by:** an independent tester (a model), as drivers-7. An earlier build shows it too.
- **How it showed:** during a drain, a terminal ran `echo go; <200 programs>; sleep 0.2; cat >> f`, typed a line, pressed Ctrl-C and read the line back. The next login lacked it, or in two cases timed out. 6 of 6 visits failed at a load average of about 160, 0 of 12 at 95, and 0 of 6 at about 35.
- **Cause:** not established. In one traced replay, the next command started 0.13 s into the slot's `sleep 0.2`, and `cat` never started. So the key came early, as in [drivers-6](drivers-6.md), and a terminal discards its unread input at a signal.
- **Not attempted:** any fix. The only rerun did not show the bug.

## Fix after 8d213c5

The line is [stored as a delta](../visit-store.md), so no replay is needed to keep it, and a slot that lacks it is not promoted.

Tests: `TestInterruptedCommandsKeepExactlyTheirWrites` runs the commands, but without the overload.
