# admin-6: the archive of a removed capture node went to another cell

State: fixed

Found by an independent tester (a model). With two cells, indexers and an archive, the removal of retired nodes gave 41 connects and 188 commands for 24 sessions with 120.

- **Cause:** Any node of the deployment could inherit a removed node's archive directory. The indexer of its cell then had fragments of sessions that the home cell had too.
- **Fix:** Each node writes its cell's name and nodes to `cell.json` in the directories that it serves. The successor is a node of the cell in which one of those is now, which follows a merge or a new name.
  If none is left, all directories of that cell go to one other.
  The first version took an object that did not parse for a missing one. That failed 1 of 40 runs, when a read overlapped with the successor's write, so such a read is repeated.
- **Rejected:** The cell's name alone, since the documented removal of a cell first merges it. The tags in session ids have the same problem.
- **Cost:** One small object for each directory, written after each change of the nodes, and hourly against lifecycle rules. A directory that an earlier release has already given to another cell stays there.
- **Test:** `TestArchiveOfARemovedNodeStaysInItsCell`, `TestArchiveOfARemovedCellGoesToOneOther`.
