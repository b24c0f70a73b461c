# journal-42: raising a decoy's `session_limit` ends its sessions

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-42.

An agent replaces a host whose settings have changed. An upgrade across link versions and the daily reset of a VM end sessions too.

No fix has been attempted. `test/knownissues/journal/42_session_limit_change_resets_sessions.py` is expected to fail.
