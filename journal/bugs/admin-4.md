# admin-4: a changed role broke the writes that visits had made on emulators

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** after an edit of a bait file, a moved file had other contents, an append gave a mixture, and a visit that had written in a removed directory was closed.
- **Cause:** deltas are relative to the role and the users, which each connection took from the current settings. A takeover did so too, for a running session.
- **Fix:** the record and the checkpoint [store the identity and the role](../visit-identity.md).
- **Cost:** each write syncs the compressed role: under 1 kB for a shipped one.
- **Tests:** `TestVisitsKeepTheirMachineAcrossChangesOfRolesAndPorts`, `TestFirstChangeStoresTheIdentityAndExcludesAnother`.
