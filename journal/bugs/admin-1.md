# admin-1: a `config apply` that only added something gave visits an empty database

State: fixed

- **Found by:** a model that tested the operator's tools on 5e986ed4.
- **How it showed:** after a full machine for SSH alone was added, or port 22 to an address with two databases, a visit logged in and its tables did not exist.
- **Cause:** the visit's key followed from the current inventory, and nothing looked under a former one.
- **Fix:** the record [stores which protocols share it](../visit-identity.md), and a database's login searches the records that can. Decoys that lack one of those protocols do not take the visit.
- **Cost:** up to two more round trips to the owners at a database's login, and one sync at a visit's first on a shared address. The link protocol is version 6.
- **Test:** `TestDatabasesKeepTheirVisitAcrossChangesOfPortsAndMachines`.
