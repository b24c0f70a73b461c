# quota-1: concurrent uploads pass their source's bound

State: open

- **Found by:** a model, while it built [the visit log](../visit-log.md).
- **How it shows:** three uploads of 7 MiB under a `source_mib` of 8 stored 10.3 MiB. No confirmed write is lost, and an owner's own limit holds.
- **Cause:** an emulator confirms a write against the quota that it was last told. Another visit's use reaches it only after the input that is in transit.
- **Test:** `TestKnownIssueOfConcurrentUploadsBeyondTheirSourcesBound` expects the excess, and `TestUploadBeyondTheQuotaNeedsASlot` bounds it.

A fix is possible, and unfinished. Each option costs more than the excess of about 1 MiB for each upload, under a default bound of 4 GiB.

| Option | Assessment |
|---|---|
| The owners refuse the append | The emulator has already applied it, so the session would close instead of seeing a full disk |
| Reserve each connection's whole quota | Four idle connections would take a source's default bound |
| Divide the remainder among the source's connected visits | A session only lowers its quota, so one that began beside 400 others would hand off after 5 MiB and take a slot |
| Reserve in steps of 1 MiB | Exact, and laborious. An emulator would wait for the owners inside a command, which a replay must repeat at the same byte. A source's visits have different owners, so the bound would still apply to each owner by itself |
