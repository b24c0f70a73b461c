# record-10: a switch that dies during a drain costs the sessions being moved

State: open

Found by an independent tester (a model), as record-10. An outage of 34 s reset 4 to 8 of 800 sessions, which stayed open in the index.

**Cause.** Both proxies gave up their claims after the grace period, and neither recorded a close.

**Fix.** With one switch, both wait for it. A session whose owner stays unknown gets a close record, which a successor's records would void.

**Open.** With several switches, such sessions are still reset after the grace period. Only the silent switch knows whether it granted the claim,
and its kernel may still carry the flow, so another switch cannot decide safely. At most eight sessions of a proxy are being moved at a time.

**Cost.** Those sessions are frozen during the outage.

**Test.** `TestMoveOutlastsAnOutageOfTheOnlySwitch`.
