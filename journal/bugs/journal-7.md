# journal-7: a paused proxy's sessions stall for 30 s

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-7.

Its kernel answers, so the switch waits for `eviction_timeout`. A shorter one would reset the busy sessions of a proxy that is only slow.

No fix has been attempted. `test/knownissues/journal/07_paused_proxy_stalls_sessions.py` is expected to fail.
