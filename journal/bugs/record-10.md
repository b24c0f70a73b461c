# record-10: a switch that dies during a drain costs the sessions being moved

State: fixed

Found by an independent tester (a model), as record-10. An outage of 34 s reset 4 to 8 of 800 sessions, which stayed open in the index.

**Cause.** Both proxies gave up their claims after the grace period, and neither recorded a close.

**Fix.** With one switch, both wait for it. With several, the successor abandons its claim after 3 s and tells the owner, which now listens to it and to the switch at once.
The owner continues with a later epoch than the silent switch can have granted. [No reset passes](stopped-switch.md) that switch meanwhile.

If the owner hears from neither for the grace period, either proxy may have the session. The owner then drops it with a close record, which a successor's records would void.

**Cost.** Those sessions are frozen for 3 s, or for the outage of the only switch.

**Tests.** `TestMoveOutlastsAnOutageOfTheOnlySwitch`, `TestMoveOutlastsTheLossOfOneOfTwoSwitches`.
