# journal-50: valid actions fail or do nothing

State: open

The project had recorded these limits. An independent tester (a model) reproduced the first two, as journal-50.

**Open: cron.** After `systemctl stop cron`, its process is still listed and jobs still run. No promise names stopping a daemon:
P112 promises that jobs run, P111 that imitated daemons are shown, and the manual of 151484b says that `systemctl` cannot stop cron.
A second reader (a model) objected that `is-active` and `pgrep` then contradict each other. No fix has been attempted;
`test/knownissues/journal/50_stopped_cron_is_listed.py` is expected to fail.

**Fixed: SSH key options.** The proxy applied none, so it refused an added key that had any, and ignored those of a persona's key.
It now parses and applies them, with sshd's debug messages. `TestKeyOptions` compares 12 option lists with a real sshd.
A persona's key that `from` or `expiry-time` excludes is now refused.

**Fixed: `COM_CHANGE_USER`.** It failed for another user, and checked the password that the session's first user had at the login.
The proxy now asks the visit's slot for the account, and the decoy logs in as that user. This costs one account query.
Tests: `TestChangeUserReachesAnotherAccount`, `TestChangeUserIsRelayedOnlyWithValidCredentials`.

**No bug.** P98 says that an SMTP line is not relayed past 12,288 bytes, and Postfix discards that rest too, so no reply differs
(`TestPostfixIgnoresTheRestOfALongLine`). P95 promises that `ssh -R` opens nothing, and P121 that an external host never gets
the attacker's credentials.
