# credits-3: an aborted output or download prevents every later handoff (also credits-5)

State: fixed

Found by an independent tester (a model), as credits-3 and credits-5. After a close with megabytes unread, all followers diverged.
If that command had written a file, the visit's copy failed too, and its writes were lost.

**Cause.** The close truncated the output at another byte on each decoy.

**Fix.** An emulator escalates at 128 KiB of output after a close or `eow@openssh.com`, before the truncation, so the full machine ends the command.

If no slot is free, the emulator truncates the output. A later replay of that finished reply compares only what preceded the close and the next 128 KiB.

A target can also stop before the bytes that the emulator has already sent, since each counts from its own receipt of the close. The hold then
timed out, in 2 of 180 runs of the first test. Such a target is now promoted, and ends the reply: 0 of 300.

**Cost.** Such sessions take a slot. The rest of the output and the exit status are not verified. A part of the command that follows the
truncation can have another outcome in the slot, which only a later reply shows.

**Tests.** `TestBackpressureOnAChannelBlocksNoOther`, `TestWritesSurviveInputsThatNoReplayRepeats`, `TestTargetMayEndAnUnreadOutputBeforeThePrimary`.
