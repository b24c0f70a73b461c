# archives-8: a login just after a host's crash was closed in spite of its archive

State: fixed

- **Found by:** the script of [archives-5](archives-5.md), which logs in at once after the kill.
- **How it showed:** the connection closed after 13 ms with `link incarnation ended`.
- **Cause:** the agent still counted the host as ready, and passed the failure of its link on as a refusal. The proxy takes that for the slot's answer.
- **Fix:** for a returning open, a failure of the link is `ErrHostNotReady`, so the login waits or restores the archive.
- **Test:** `TestReturningOpenThatLosesItsHostIsNoRefusalOfTheSlot`.
