# limits-5: many small writes on an emulator stalled each login, and prevented the visit's handoffs

State: fixed

- **Found by:** a model that tested the limits of 5e986ed4 on running labs.
- **How it showed:** after 400,000 rewrites of 100 small files, a login took 3.8 s, and `perl` failed with a fork error in 3 of 3 connections.
- **Cause:** only a slot's copy frees the log, and each login and each follower applies all of it. The session escalated only at half of its quota in bytes, which is about ten million such writes.
- **Fix:** a session escalates once the deltas without a payload have 2 MiB of operations, with 512 bytes added for each, and a slot is free. The slot's [base](../slot-replication.md) then replaces the log. That handoff holds the session for up to 15 s.
- **Wrong guesses:** a limit on the number of deltas never applied, since one delta has a whole command's 5,000 writes. With the usual hold of 250 ms the handoff became late, and its follower never caught up with the client.
- **Rejected:** a delta of the emulator's whole state. It needs an encoder in each of five emulators, and a session that may fail over still needs the earlier log.
- **Cost:** such a visit takes a slot, and waits once for the replay. So do about 64 uploads of 32 KiB, whose contents are operations. A visit that finds no free slot, or whose replay diverges, still grows its log, and each later connection tries again.
- **Test:** `TestSessionEscalatesBeforeItsLogIsTooLongToReplay`. In the original case, the login now took 0.8 s at a load average of 300, and all three connections ran `perl`.
