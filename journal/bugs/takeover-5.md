# takeover-5: after the loss of a switch, clients that wait for output hang

State: fixed

Found by an independent tester (a model), as takeover-5: 6 of 6 clients got nothing in 45 s.

**Cause.** Replies follow the flow's latest inbound packet, and a client that only reads sends none. A rebooted switch dropped them too.

**Fix.** Twice a second, a proxy looks for sockets with two unanswered retransmissions or window probes. It claims those flows on all
switches, and changes the return path only if the present switch does not confirm. Watching probes instead would miss a failed uplink,
and would move healthy flows whenever a switch's process restarts.

The first version missed sockets that were closed with output left, which record-3 showed. Those are now listed with `sock_diag`.

**Cost.** One `getsockopt` for each connection and one such listing every 500 ms, and one call to each switch for each further retransmission.

**Tests.** `TestFlowsSurviveASwitchThatMissesAMove`, `TestFlowsSurviveTheRebootAndIsolationOfTheOnlySwitch`.
