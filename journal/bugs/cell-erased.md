# cell-erased: the loss of all disks of a cell can go unreported

State: open

- **Found by:** a model, in the [fault check of cells](../fault-check-of-cells.md).
- **Reproduction:** `lab up --cells 2 --indexers 2 --full 6`. Run 20 sessions on emulators, then `erase-disk` and `restart` for every node of cell-2.
  `sessions list` exits with 0 and has 12 sessions, and `health` names no fault.
- **Cause:** only a cell's own manifests and its running writers know its batches. Nothing outside the cell records that it had a log.
- **Extent:** the records cannot be saved, but their loss should be reported. It was, in a lab whose shared agents had logged programs and files in that cell and kept running.
  A deployment with one cell has the [same limit](../../docs/storage.md#failures).
- **Not built:** the controllers, or the capture nodes of another cell, keep an identifier of each cell's log, and a cell without it reports a loss until `capture accept-loss`.
- **Test:** none.
