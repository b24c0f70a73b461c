# journal-63: `stat` shows a replay's change and birth times

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-63.

With the full host paused for 5 s, both were 5 s late. No system call sets them.

No fix has been attempted. `test/knownissues/journal/63_stat_shows_replay_time.py` is expected to fail.
