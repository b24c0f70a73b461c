# overload-1: an admitted upload hangs on an overloaded machine

State: open

- **Found by:** a model. With `peak.yaml --scale 0.45 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` on 32 cores, admitted uploads got no reply or reset for over 10 s.
- **Attempts to reproduce it:** 8d213c5 at scale 0.07 on four busy cores refused and delayed new connections, but hung no admitted client. One run of the command above on 7f2ed85 had no violation either, with 81% of the payload carried and 0.33% unnoticed handoffs.
- **Seen again:** eight hung clients, uploads among them, in one saturated run of `field.yaml --scale 0.25` on 32 cores, with the earlier [limits of admission](../steady-state.md). Its evidence was not kept.
- **Fixed:** [the fault check](../fault-check-of-overload.md) reproduced it on starved cores, and fixed two causes. [limits-7](limits-7.md) and [admission-blind](admission-blind.md) fixed admission and the emulator's batches.
- **Remains:** a takeover on a starved machine. At nearly three times the load that six cores carried, [it took 5 and 11 s](../limits-check.md), and over 200 logged-in clients timed out. At twice that load none did.
  A terminal with hundreds of commands on an emulator also waits for its replay. Admission cannot help if many clients that have logged in start to upload together.
- **Test:** none: it needs a saturated machine.
