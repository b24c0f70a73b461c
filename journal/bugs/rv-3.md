# rv-3: beside an idle connection, a login waited 30 s for a lost host

State: fixed

- **Found by:** a model that tested the fixes of this round on running labs. 5e986ed4 does not have it.
- **How it showed:** 10 of 10 logins took 30.5 s instead of 1.2 s, and the idle connection was closed anyway.
- **Cause:** the fix of [trace-11](trace-11.md) waited for all connections of the slot. A login also waited for the failover of the slot's creator, even if no replay could restore that.
- **Fix:** the first wait ends after 5 s. After each archive, the creator checks its transcript as a failover would, and gives the second up if that must fail. The archive itself does not depend on this check.
- **Cost:** a silence of over 5 s, with a login, closes the idle connections that cannot fail over. In 5e986ed4 those without an archive outlasted it, while the login waited. A login still waits up to `lease_grace_period` for a creator that can fail over, as it did.
- **Test:** `TestLoginBesideAnIdleConnectionLeavesASilentHost`, `TestLoginWaitsForASilentSlotByWhatASwitchWouldLose`.
