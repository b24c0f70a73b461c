# lost-transcript: a moved session with a long transcript panicked a second later

State: fixed before any release

- **Found by:** a model, which repeated the script of [commits-1](commits-1.md). All three sessions closed on their new proxy, in three runs of three.
- **Cause:** the check whether a session may still fail over scanned its transcript before it asked whether the session was pinned. A successor lacks a long transcript of a full session.
- **Fix:** the check asks first, as that of a real failover does.
- **Test:** `TestSessionWithoutTranscriptMayNotFailOver`.
