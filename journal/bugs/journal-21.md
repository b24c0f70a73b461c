# journal-21: a successor replies before lost copies are repaired

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-21.

That input had two copies before its own reply, so the tester found no promise broken as worded. The loss of any capture node has the same window.

No fix has been attempted. `test/knownissues/journal/21_takeover_replies_with_one_copy.py` is expected to fail.
