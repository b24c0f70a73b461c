# overload-1: an admitted upload hangs on an overloaded machine

State: open

- **Found by:** a model. With `peak.yaml --scale 0.45 --warmup 70s --duration 45s --sample-share 0.05 --pacing=false` on 32 cores, admitted uploads got no reply or reset for over 10 s.
- **Attempts to reproduce it:** 8d213c5 at scale 0.07 on four busy cores refused and delayed new connections, but hung no admitted client. One run of the command above on 7f2ed85 had no violation either, with 81% of the payload carried and 0.33% unnoticed handoffs.
- **Seen again:** eight hung clients, uploads among them, in one saturated run of `field.yaml --scale 0.25` on 32 cores, with the earlier [limits of admission](../steady-state.md). Its evidence was not kept.
- **Cause:** unknown. Four overloaded runs with [the new admission](../overload.md), at scales 0.5 and 1, had no hung client. That is no proof of a fix, since the hang was never reproduced.
- **Test:** none.
