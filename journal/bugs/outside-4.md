# outside-4: the indexer's CPU and I/O weights applied only against other indexers

State: fixed

- **Found by:** a model that compared the units with systemd.service(5).
- **How it showed:** `systemd-analyze` put the indexer in a slice of its own, with the default weight. The shares were not measured, because the machine has no controllers of version 2.
- **Cause:** each template has its own slice, and a weight counts only among siblings.
- **Fix:** `Slice=system.slice`, which makes the indexer a sibling of the other roles' slices.
- **Cost:** a rebuild of the index is slower on a busy machine, as was intended.
- **Test:** `TestPackageHasWorkingExecutableAndRestrictedUnits`.
