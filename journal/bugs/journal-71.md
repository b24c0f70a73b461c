# journal-71: a system file was born at the attacker's login

State: open

Found by an independent tester (a model), as journal-71.

The change and birth times of `/etc/passwd` are the start of the slot.

No fix has been attempted. `test/knownissues/journal/71_system_file_is_born_at_login.py` is expected to fail.
