# journal-18: a second silent capture machine prevents a takeover

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-18.

The backup must read all machines but one, or it could miss acknowledged input. Busy sessions are reset by design, as the promises allow.

No fix has been attempted. `test/knownissues/journal/18_paused_capture_prevents_takeover.py` is expected to fail.
