# journal-7: a paused proxy's sessions stall for 30 s

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-7.

**Cause.** Its kernel answers, so the switch waited for `eviction_timeout`. A shorter one would reset the busy sessions of a proxy that is only slow.

**Failed attempt** (9d19fb0). After 2.4 s, the switch offered the flows to the backup and reset none. The tester's client had its reply after 3.3 s.
But an independent tester (a model) then lost sessions in short pauses that used to cost none:

- [fences-2](fences-2.md), which is fixed.
- fences-7: input goes to the decoy and the log in parallel. After a pause between the two, the checkpoint looks current, so the takeover closes the session and voids the executed command.
- fences-6: sessions closed if their agent was paused too.

Lost data is worse than a stall, so the early takeover was undone. After `eviction_timeout`, the session of fences-7 ends as any busy one does, and its unacknowledged command is still void.

**Left to try.** Before its claim, the backup would have to ask the decoy for its count of inputs, without fencing the lease.

**Test.** `test/knownissues/journal/07_paused_proxy_stalls_sessions.py` is expected to fail.
