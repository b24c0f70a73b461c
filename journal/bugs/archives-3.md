# archives-3: the check of a login locked a visit out

State: fixed

- **Found by:** a model that tested visits as a client. Release 8d213c5 does not have the mechanism.
- **How it showed:** after `chmod 777 /`, every password was refused. An edit after a restart undid the restart's settings, and `prohibit-password` and `AuthenticationMethods` had no effect. Of 400 parallel logins some were closed, and a returning login took 1.5 s on a loaded machine.
- **Cause:** the stand-in key came from an `AuthorizedKeysCommand`, whose path sshd checks, under the visit's rules for keys. Nothing kept the settings of a restart. A timeout looked like PAM's denial, and every login ran its own sshd.
- **Fix:** the stand-in is a certificate, and sshd gets the output of `sshd -T`, which has no `Match`. `systemctl` keeps the settings that it starts sshd with. A check that is cut short is no verdict. Checks of a slot run in turn, and equal logins share one. A password needs none while no file with rules is newer than the persona's boot.
- **Left:** The methods that are offered before the first valid credential ignore `AuthenticationMethods`, whose lists the verdict carries. An edit after a reboot or a `SIGHUP`, without a restart, still selects the package's settings. A key always costs a check.
- **Test:** `TestVisitLogsInWithItsOwnCredentials`, `TestRootOnlyLoginRulesAreThoseOfTheImage`, `TestRootOnlyEndOfSSHDIsNoVerdict`, `TestWaitingLoginsShareOnlyALaterCheck`.
