# variety-1: an emulator reported its own accounts as the attacker's writes

State: fixed

- **Found by:** a model that read the log of a default lab. Release 8d213c5 does not have the mechanism.
- **How it showed:** each emulated shell session at an address with its own users logged writes of `/etc/passwd` and `/etc/group`, which the Cowrie export listed as downloads. An unknown login name did the same.
- **Cause:** an account is appended through the file system's ordinary writes, which mark a file for the next report.
- **Fix:** reports are suspended meanwhile, as for a delta.
- **Test:** `TestNewAccountsAreNotReportedAsWrites`.
