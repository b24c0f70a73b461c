# login-rules: a timeout of a login's check admitted the credential

State: fixed for timeouts

- **Found by** a review of the project's records (a model).
- **Symptom:** if the image's sshd took over 10 s, as on a busy host, a login that its rules deny was accepted. If the query of the account took that long, the persona's password applied although the visit had changed it.
- **Cause:** every failure in a working sandbox was taken for a visit that has broken its own sshd or shell.
- **Fix:** a timeout is an error. The proxy asks once more, and then closes the connection without a verdict.
- **Cost:** a visit whose PAM stack or `sshd_config` blocks gets no login, as on a real server.
- **Left:** PAM's `auth` stack, certificates, a reload, and for Telnet `nologin` and expiry are still ignored ([archives-3](archives-3.md)).
- **Test:** `TestRootOnlyTimeoutOfALoginCheckAdmitsNobody`.
