# login-loss: a session is reset just after its login was confirmed

State: open

- **Found by:** a model. 24 clients logged in and sent one command in a loop while proxies were killed six times. Of 3,117 confirmed logins, 2 were reset; a third was in another run. All three were returning visitors.
- **Cause, by reading:** `runSession` starts commits only after `Accept` has sent the login's success and `enterVisit` has opened the visit's slot. The first checkpoint also needs the client's ACK of the handshake.
  No command had been answered, so nothing was lost or repeated.
- **Untried:** withhold the login's success until the first commit.
- **Test:** none.
