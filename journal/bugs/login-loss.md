# login-loss: a session is reset just after its login was confirmed

State: fixed

- **Found by:** a model. 24 clients logged in and sent one command in a loop while proxies were killed six times. Of 3,117 confirmed logins, 2 were reset; a third was in another run. All three were returning visitors.
- **Cause, by reading:** `runSession` starts commits only after `Accept` has sent the login's success and `enterVisit` has opened the visit's slot. The first checkpoint also needs the client's ACK of the handshake.
  No command had been answered, so nothing was lost or repeated.
- **Fix:** once an adapter has recorded an accepted login, its remaining writes wait for the first commit. The client's credential has acknowledged the earlier ones by then.
  If the handshake reads again or fails, they are sent at once.
- **Not built:** a first checkpoint before the visit is entered. A successor would have to enter it again, and a login already waits for the visit's slot to check its password.
- **Cost:** the wait for the visit's token, or for a session in its slot, now precedes the login's success instead of the first reply.
- **Test:** `TestLoginsAroundTheKillOfAProxy`.
