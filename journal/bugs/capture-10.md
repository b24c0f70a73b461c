# capture-10: a fragmented inventory stopped repair

State: fixed

Found by an independent tester (a model), as capture-10. With 1.9 million ranges, no node caught up.

- **Cause:** A set travelled as one frame, and frames are limited to 64 MiB.
- **Fix:** Requests, replies and scan progress travel in pages of 32,768 ranges, each with its own timeout. Sets are merged in linear time, and a failed census is logged.
- **Cost:** Third copies still fragment the inventory, at 16 bytes of memory a range.
- **Test:** `TestLargeSetIsRequestedInPages`, `TestFragmentedInventoryIsReportedInPages`. A test with 1.2 million ranges passed too, but took minutes under the race detector.
