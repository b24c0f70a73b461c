# takeover-11: after a switch's reboot, `drain --wait` returns with sessions left (also spec-3, journal-43)

State: fixed

Found by an independent tester (a model), as takeover-11. A comparison with the kernel's documentation
gave spec-3: an entry that outlives its flow blocks the same command for five days. journal-43 was a documented limit: a single switch that reboots sends each flow
to the proxy of its bucket, which resets it if the flow has moved.

**Cause.** The switch's conntrack table was taken for the list of sessions.

**Fix.** `drain --wait` asks the proxy. A claim creates a missing entry. A single switch also asks the proxies for the owner of an unknown flow.

**Cost.** A single switch now needs `xt_NFQUEUE`, as several did, and a stray ACK waits for one round of calls.

**Tests.** `TestFlowsSurviveTheRebootAndIsolationOfTheOnlySwitch`, and the end of `TestFlowsSurviveASwitchThatMissesAMove` for spec-3.
