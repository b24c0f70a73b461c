# journal-36: a filtered clock prevents every handoff

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-36.

`HasStableMatch` tries only ten values, so the emulator answers a `grep` of the clock that a replay answers differently. Five other recorded cases were handed off, in one run each.

No fix has been attempted. `test/knownissues/journal/36_filtered_clock_prevents_handoff.py` is expected to fail.
