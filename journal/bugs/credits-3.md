# credits-3: an aborted output or download prevents every later handoff (also credits-5)

State: open

Found by an independent tester (a model), as credits-3 and credits-5. After a close with megabytes unread, all followers diverged.
If that command had written a file, the visit's copy failed too, and its writes were lost.

**Cause.** The close truncated the output at another byte on each decoy.

**Fix.** An emulator escalates at 128 KiB of output after a close or `eow@openssh.com`, before the truncation, so the full machine ends the command.

**Cost.** Such sessions take a slot.

**Open.** If none is free, the emulator truncates the output, and later replays and copies can still fail.
`test/knownissues/credits/03_truncated_output_prevents_late_handoff.py` is expected to fail.

**Test.** `TestBackpressureOnAChannelBlocksNoOther`.

**Unfinished attempt,** not applied: eb6d8d2. The whole suite has not run on it.
