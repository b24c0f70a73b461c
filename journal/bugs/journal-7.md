# journal-7: a paused proxy's sessions stall for 30 s

State: fixed

- **Cause:** its kernel answers, so the switch waited for `eviction_timeout`. A shorter one reset the busy sessions of a proxy that was only slow.
- **Failed attempt** (9d19fb0): an early takeover of idle sessions. Input went to the decoy and the log in parallel, so after a pause between the two, a checkpoint
  looked current, and the takeover voided an executed command ([fences-7](fences-7.md)). Sessions also closed if their agent was paused too (fences-6).
- **Fix:** [a commit to a standby](../commit-protocol.md) precedes each effect, so a takeover loses nothing, and starts after `takeover_timeout` (400 ms).
  The switch holds the proxy's segments meanwhile. Connections that have not logged in still wait for their proxy.
- **Test:** `TestPausedProxyIsTakenOverBeforeItsEviction`, `TestFlappingProxiesLoseNoSession`.
