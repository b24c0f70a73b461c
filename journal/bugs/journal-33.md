# journal-33: a handoff changes an access time

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-33.

The verifier checks SFTP access times and gauges only for their form.

No fix has been attempted. `test/knownissues/journal/33_handoff_changes_access_time.py` is expected to fail.
