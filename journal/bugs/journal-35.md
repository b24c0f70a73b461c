# journal-35: an unread SSH channel is truncated and killed

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-35.

Output has no credit for each channel, so the adapter ends one that blocks the others.

No fix has been attempted. `test/knownissues/journal/35_stalled_channel_is_killed.py` is expected to fail.
