# cell-erased: the loss of all disks of a cell can go unreported

State: fixed

- **Found by:** a model, in the [fault check of cells](../fault-check-of-cells.md).
- **Reproduction:** `lab up --cells 2 --indexers 2 --full 6`. Run 20 sessions on emulators, then `erase-disk` and `restart` for every node of cell-2.
  `sessions list` exits with 0 and has 12 sessions, and `health` names no fault.
- **Cause:** only a cell's own manifests and its running writers know its batches. Nothing outside the cell records that it had a log.
- **Extent:** the records cannot be saved, but their loss should be reported. It was, in a lab whose shared agents had logged programs and files in that cell and kept running.
- **Fix:** every 2 s, each capture node leaves a receipt with up to 16 ranges of its newest batches at two nodes of other cells. It fetches its receipts before its first audit and before it replaces them,
  and expects those batches like any others. A read of directories does the same. That also detects a rollback of all disks.
- **Rejected:** an identifier of each log on the controllers, which misses a rollback and puts them on the path of a restart; and whole manifests in another cell, which would have to follow every release.
- **Cost:** a restarted node waits once for up to 3 s for a silent keeper before it catches up. The reported count of batches is only that of the receipts.
- **Sole cell:** it had no keeper, so the loss of all its disks went unreported once the proxies had restarted too. Two controllers now keep its receipts, each in a file outside etcd.
  That costs each of them one synced file for each busy capture node every 2 s. `TestLossOfAllDisksOfASoleCellIsReported` shows it. A read with `--offline` does not ask them.
- **Limit:** as within a cell, the names need a few seconds to reach another disk.
- **Test:** `TestLossOfAllDisksOfACellIsReportedUntilAccepted`, `TestRollbackOfAllDisksOfACellIsReported` and `TestReceiptsReportNoLossOfOneDiskOrOfARemovedCell`.
