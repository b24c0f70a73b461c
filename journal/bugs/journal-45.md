# journal-45: established sessions that became busy stalled others

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-45: with 500 busy sessions
on a cheap host with one core, another source's `echo` took 4 s to over 8 s.

**Cause.** The runtime gives each busy goroutine 10 ms in turn, and a reply passes several goroutines. The watchdog also took a waiting emulator for a hung one.

**Fix.** Emulators compute under one more permit than there are processors, in the order of start-time fair queuing. A shell yields every 0.5 ms.
A permit expires after 50 ms, so that a hung session holds up no other. Waiting for one is no hang.

**Cost.** A lock and a timer for each input. The busy sessions themselves still wait for their share.

**Test.** `TestBusySessionsDoNotStallAnother`: ten commands waited for 0.3 s of CPU time, against 19 s without the fix. In the tester's script, the `echo` took under 0.1 s.
