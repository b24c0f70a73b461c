# operator-11: `init` overwrites `ca.key`

State: fixed

Found by an independent tester (a model), as operator-11.

Without `ca.crt`, a new authority replaced the key. A node's key was replaced likewise.

- **Cause:** only the certificate's existence was tested. `certificates revoke` shared that code.
- **Fix:** an authority is created only in a directory without keys and certificates. A node's key gets a new certificate. `ca.key` is read only if something must be issued.
- **Cost:** none.
- **Tests:** `TestIssueMissingOverwritesNoKey`, `TestAuthorityIsNotReplacedBesideItsCertificates`.
