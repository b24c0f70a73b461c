# operator-10: `persona learn --update` drops a login setting and accounts

State: fixed

Found by an independent tester (a model), as operator-10.

MySQL's `authentication` was reset, and `--account` removed all earlier accounts.

- **Cause:** learned values won over settings, and accounts were kept only if none was given.
- **Fix:** earlier settings win, and accounts are added. An update of some protocols also dropped the others, and now keeps them.
- **Cost:** an account is removed only by editing the file.
- **Test:** `TestLearnedPersonaKeepsWhatTheOperatorWrote`.
