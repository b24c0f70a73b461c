# cell-move-files: a visit's files stay with its former owners

State: fixed

- **Found by:** a model, in the [fault check of cells](../fault-check-of-cells.md).
- **Reproduction:** `lab up --cells 3 --full 6 --return-ttl 20s`. Kill proxy-1, proxy-4 and proxy-7, one in each cell. Thirty sources write 10 kB on emulators.
  Run `drain cell-2`, and read the file with `cat` in a new connection every 7 s. After `return_ttl`, 8 visits were refused, and within 21 s more they got an empty machine.
- **Second trigger:** two of a group's three former owners, or all new ones, are cut off from the drain until after `return_ttl`. Of 8 visits that had written 200 kB and stayed connected,
  2 and 4 were refused after the partition had healed, with `the owner has no complete copy`. Every disk was intact.
- **Cause:** a connection carries the record to the new owners, but only a repair copies the blobs. During a move, `findRepairDuty` gave that to the first three proxies alone,
  which are in different cells. The former inventory expires after `return_ttl` whether or not the blobs have moved.
- **Extent:** visits with over 4 KiB of deltas. Those in a slot kept their files; by the code, their archives stay behind too. The fault must last for `return_ttl`, by default 10 minutes:
  proxies that returned after 30 s still copied the files. By the code, adding a cell or agents has the same gap.
- **Fix of the first trigger:** every proxy repairs all groups during a move, each 2 s later than the one before. The reproduction then had 240 right reads of 240.
  Until the former inventory expires, each proxy watches all owners. That cost was not measured.
- **Fix of the second:** it had [three causes](../visit-moves.md).
- **Test:** `TestAnyProxyMovesTheBlobsOfADrainedCell` and `TestModelOfLongOutage`.
