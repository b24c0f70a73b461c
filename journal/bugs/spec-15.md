# spec-15, spec-16: a script guessed sshd's rules for a login

State: fixed

- **Found by:** a model that compared the script with `sshd -T` and shadow(5).
- **How it showed:** a key in `authorized_keys2` was refused. A key in a world-writable directory, and an expired account, logged in.
- **Cause:** the slot's script read one file and one hash, and nothing else decided.
- **Fix:** `sshd -T` names the key files. For a valid credential, the slot then runs `sshd -i` on a connection from the attacker's address. The host offers the attacker's public key, which needs no signature, and logs in with a key of that one call, so that sshd and PAM apply their rules for the account. The proxy relays a refusal, or PAM's banner and the close.
- **Rejected:** sending the password to sshd. A wrong one costs PAM's 2 s and writes `btmp`, and the image's `PermitRootLogin prohibit-password` contradicts a persona that accepts root's password.
- **Wrong guess:** that `/run/sshd.pid` marks sshd's start in every slot. Only a real sshd has it.
- **Cost:** 0.1 to 0.2 s for each valid login of a visit that has a slot, on a loaded 32-core AMD EPYC VM; pacing counts it toward the login's delay. `/run/motd.dynamic`, which that login's PAM session writes, is no longer recorded.
- **Left:** PAM's `auth` stack, `AuthorizedKeysCommand`, certificates, a forced change of password and a reload are not followed. See also [archives-3](archives-3.md).
- **Test:** the case `rules of sshd` of `TestVisitLogsInWithItsOwnCredentials` and `TestVisitLogsInToOpenSSH`; `TestRootOnlyLoginRulesAreThoseOfTheImage`.
