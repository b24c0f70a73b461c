# journal-8: a hung database server is not detected

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-8.

The watchdog probes the slot and not its server, so a stopped server looks like a slow query.

No fix has been attempted. `test/knownissues/journal/08_hung_database_is_not_detected.py` is expected to fail.
