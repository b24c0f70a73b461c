# journal-52: root cannot raise `ulimit -n`

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-52.

A slot's hard limit bounds its descriptors. The comparison with a real server also tolerates 5% of changed replies.

No fix has been attempted. `test/knownissues/journal/52_root_cannot_raise_file_limit.py` is expected to fail.
