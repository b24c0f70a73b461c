# disk-health: `health` missed failed disks, and a failed cache of the settings stayed old

State: fixed

Found by a model, which read every write, sync, rename and close of every role after [trace-6](trace-6.md).

- **Cause:** A node that could not cache new settings logged a warning and never tried again, so a later restart without the controllers found older rules, owners and revocations.
  The readiness of a full host, and of a controller, switch or proxy that owns no visits, ignored its disk. `export files` renamed an upload to its hash without a sync.
- **Fix:** A node repeats that write at each poll, and is not ready meanwhile. Those roles report a directory that is full or cannot be written, a full host through its agent. Uploads are synced.
- **Cost:** A full host writes one byte every 5 s. `export files` syncs each upload.
- **Test:** `TestNoRoleConfirmsWhatAFailedDiskLacks`, `TestNodeCachesItsSettingsOnceItsDiskWorks`. The sync of uploads has no test.

| Role | After a failed write or sync |
|---|---|
| Capture node | Refuses the batch, and never writes that segment again. A start syncs and evicts what it recovers |
| Arbiter | Has no files: a restart is a new incarnation without votes |
| Spool | Acknowledges a report only once the log has it |
| Controller | etcd ends the process. A change needs the synced versions of a majority |
| Full host | Syncs the removal of an outdated file before a slot changes. A suspended slot is not synced, since the owners' archive is the durable copy |
| Indexer | Falls behind, which fails `health`. A power loss undoes transactions together with their cursor |
| Exports and webhooks | End with the error before their checkpoint moves. By reading, a Cowrie file whose sync has failed can pass the next start's comparison from the page cache, if the disk recovers without a new mount |

The test puts each node's directory on an ext4 image in memory. Sealing that image fails each sync while writes still enter the page cache, and its content is what a power loss leaves.
When the disks of most owners are full, an emulator's next write takes a slot, which has no archive and so ends with its host.
