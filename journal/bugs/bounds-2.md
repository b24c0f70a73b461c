# bounds-2: one slow Redis command prevented a later failover

State: fixed

- **Found by** an independent tester (a model), as bounds-2. The fix of journal-8 had caused it.
- **Cause:** the replay that tests for a hang was discarded, but its writes stayed on the other server, which shares them among
  its connections. The replay of a real failover then diverged there.
- **Fix:** only a session that has not written gets that replay, and a write ends it. Keeping the follower instead would have put
  every later write on a second server, where other visitors see it.
- **Cost:** a hang after a write is not detected, as before the fix of [journal-8](journal-8.md).
- **Test:** `TestSilentCommandRepeatsNoWrite`. `TestSessionLeavesAHungCheapExternalServer` now only reads before the hang.
