# drivers-6: a copy sends Ctrl-C before a `cd` that follows slow programs and a second sleep

State: fixed

- **Found by:** an independent tester (a model), as drivers-6. It is what remains of [interrupts-1](interrupts-1.md), and no regression.
- **How it shows:** during a drain, Ctrl-C interrupts `sleep 0.1; echo go; <60 programs>; sleep 0.3; cd; sleep 5` in its last sleep. The next login lacked a later write to a relative path, in 6 of 6 visits.
- **Cause:** `waitForSleep` measures how far a slot lags only at a command's first sleep. The programs after it delay the slot further, so the key arrives before its `cd`.
- **Tried:** a build whose signal keys wait for the command's latest sleep, written for [interrupts-2](interrupts-2.md), still failed in 6 of 6 visits. It computes the time of that sleep from the same lag.
- **Not attempted:** measuring the lag with a barrier at every sleep. Earlier changes of this timing caused regressions, because a key that is late lets an interrupted write take effect, and no time remained for an independent test of another.

## Fix after 8d213c5

Writes are [stored as deltas](../visit-store.md), and a replay measures its lag with a barrier at each sleep.

Tests: `TestInterruptedCommandsKeepExactlyTheirWrites`.
