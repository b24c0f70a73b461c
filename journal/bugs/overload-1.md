# overload-1: an admitted upload hangs on an overloaded machine

State: open

- **Found by:** a model. With `peak.yaml --scale 0.45 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` on 32 cores, admitted uploads got no reply or reset for over 10 s.
- **Attempts to reproduce it:** 8d213c5 at scale 0.07 on four busy cores refused and delayed new connections, but hung no admitted client. One run of the command above on 7f2ed85 had no violation either, with 81% of the payload carried and 0.33% unnoticed handoffs.
- **Seen again:** eight hung clients, uploads among them, in one saturated run of `field.yaml --scale 0.25` on 32 cores, with the earlier [limits of admission](../steady-state.md). Its evidence was not kept.
- **Causes:** [the fault check](../fault-check-of-overload.md) reproduced it on starved cores, and fixed two. Two more remain:
  - Each pipelined packet passes the emulators' whole queue, and the shell emulator's `Write` holds the session's mutex for its whole batch, so `Read` gets no reply until the last.
    Journals show up to 11.5 s without a reply, and then 10 to 17 replies within 20 ms. [One fix](../overload.md#saturated-decoy-hosts) was reverted. Releasing the mutex between inputs was not tried.
  - A takeover from a starved proxy can take 10 s on the same starved machine.
- **Earlier:** four overloaded runs with [the new admission](../overload.md), at scales 0.5 and 1, had no hung client.
- **Test:** none.
