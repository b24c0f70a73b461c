# takeover-10: a switch that missed a move sends the flow to its former owner

State: fixed

Found by an independent tester (a model), as takeover-10: 11 of 11 moved sessions were reset.

**Cause.** A move was announced once, and a switch trusted its entry for ever.

**Fix.** Announcements are repeated for the grace period. A switch that starts or regains contact compares its entries with the proxies' sockets.
While its process is stopped, its kernel still has the old entry, so the router must not give it flows back before `health` passes.

**Cost.** One conntrack dump and one call to each proxy after each such event.

**Test.** `TestFlowsSurviveASwitchThatMissesAMove`.
