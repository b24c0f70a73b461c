# journal-28: some state passes between visits

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-28.

A reused MariaDB shows the previous source's statement counters. Its freed heap and inode numbers were not examined.

No fix has been attempted. `test/knownissues/journal/28_server_counters_pass_between_visits.py` is expected to fail.
