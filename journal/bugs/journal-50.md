# journal-50: valid actions fail or do nothing

State: fixed

The project had recorded these limits. An independent tester (a model) reproduced the first two, as journal-50.

**Fixed: cron.** After `systemctl stop cron`, its process was still listed and jobs still ran, since only the script knew a unit's state.
After a change, the script now lists `/proc` under its own name. That intercepted call makes the guest reap the process of each stopped
daemon, create it again after a start, and keep the real cron stopped. It costs one more process for each such command.
A listing by bash itself failed as the trigger: paths on the heap are not intercepted. `kill` still has no effect on an imitated daemon,
which no promise names. Tests: `TestStoppedDaemonHasNoProcess`, `TestCronRunsInstalledJobs`.

**Fixed: SSH key options.** The proxy applied none, so it refused an added key that had any, and ignored those of a persona's key.
It now parses and applies them, with sshd's debug messages. `TestKeyOptions` compares 12 option lists with a real sshd.
A persona's key that `from` or `expiry-time` excludes is now refused.

**Fixed: `COM_CHANGE_USER`.** It failed for another user, and checked the password that the session's first user had at the login.
The proxy now asks the visit's slot for the account, and the decoy logs in as that user. This costs one account query.
Tests: `TestChangeUserReachesAnotherAccount`, `TestChangeUserIsRelayedOnlyWithValidCredentials`.

**No bug.** P98 says that an SMTP line is not relayed past 12,288 bytes, and Postfix discards that rest too, so no reply differs
(`TestPostfixIgnoresTheRestOfALongLine`). P95 promises that `ssh -R` opens nothing, and P121 that an external host never gets
the attacker's credentials.
