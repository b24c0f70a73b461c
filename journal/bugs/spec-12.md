# spec-12: a power loss can remove a new identity secret

State: fixed

Found by a reader of external specifications (a model), as spec-12.

A new secret then changes every host key.

- **Cause:** neither the secret's link nor its new directory was synced.
- **Fix:** `atomicfile.Create` and `CreateDirectories` sync both. `init` uses them for `pki` and its other files too.
- **Cost:** none.
- **Test:** `TestCreateKeepsAnExistingFile` covers the helpers, but cuts no power.
