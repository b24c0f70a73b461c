# journal-45: established sessions that become busy stall others

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-45.

With 500 busy sessions on a cheap host with one core, another source got no reply in 8 s. Admission sheds only followers and new connections.

No fix has been attempted. `test/knownissues/journal/45_busy_sessions_stall_others.py` is expected to fail.
