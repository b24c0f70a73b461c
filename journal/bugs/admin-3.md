# admin-3: a port that was added to an address locked root out of its slots

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** after port 25 was added, each visit with a slot was told that its password was wrong.
- **Cause:** the port selected another role and host name. The initial hash in `/etc/shadow` was derived from the new connection's name, so the unchanged file looked like a replaced password.
- **Fix:** the record [stores the identity](../visit-identity.md), and a slot uses the one that it was bound to.
- **Test:** `TestVisitsKeepTheirMachineAcrossChangesOfRolesAndPorts`.
