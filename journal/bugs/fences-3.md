# fences-3: a session that returned to a proxy sent through that proxy's old switch

State: fixed

Found by an independent tester (a model), as fences-3. After two drains and a change of route, clients that only read stalled for 26 s.

**Cause.** The proxy's conntrack entry from its earlier ownership overrode the restored socket's switch.

**Fix.** An adoption sets the entry's switch.

**Test.** `TestReturningSessionUsesItsCurrentSwitch`.
