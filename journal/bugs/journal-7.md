# journal-7: a paused proxy's sessions stall for 30 s

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-7.

**Cause.** Its kernel answers, so the switch waited for `eviction_timeout`. A shorter one would reset the busy sessions of a proxy that is only slow.

**Fix.** The two decisions are now separate. After twice `loss_timeout` (2.4 s), the switch offers the flows to the backup and resets none.
The backup takes the idle sessions if it, and every switch, hears nothing from the proxy. The tester's client had its reply after 3.3 s.

A busy session has no checkpoint. It still waits for its proxy until the eviction, as documented, since the only alternative is to reset it.

**Cost.** A pause of over 2.4 s now moves sessions, which drops their followers. It also caused [fences-2](fences-2.md).

**Test.** `TestIdleSessionsLeaveAPausedProxyBeforeItsEviction`.
