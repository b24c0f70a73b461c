# revoke-4: a drain or `rules apply` revived expired former owners, and all logins stalled

State: fixed

Found by an independent tester (a model), as revoke-4. The fix of [outdated-owner](outdated-owner.md) exposed it.

- **Symptom:** up to an hour after the former owners had expired, with one agent down, any change of the settings stalled logins and writes for another `return_ttl`.
- **Cause:** the settings list former owners for `return_ttl` plus an hour. `SetOwners` added them again on every call, with empty ballot lists that the failed agent could not fill.
- **Fix:** a proxy applies each entry of the settings once, identified by its expiry time. Later settings can only shorten the retention. The same owners in a new entry start it again.
- **Cost:** none. A proxy that starts within that hour still asks the former owners for `return_ttl`, with the cost that outdated-owner records.
- **Test:** `TestRepeatedFormerOwnersKeepTheirExpiry`.
