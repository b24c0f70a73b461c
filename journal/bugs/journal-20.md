# journal-20: after a takeover, a session with over 1 MiB is never handed off

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-20.

The backup lacks its transcript. An unsupported command got a fork error on 151484b. It now closes the session if the visit's slot has run it.

No fix has been attempted. `test/knownissues/journal/20_takeover_prevents_long_handoff.py` is expected to fail.
