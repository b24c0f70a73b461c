# capture-1: copies on a failed disk were never repaired

State: fixed

Found by an independent tester (a model), as capture-1. With a volume that returned EIO, 152 of 170 batches kept one copy, `health` passed and `retire` said drained.

- **Cause:** Only a missing file or a bad block counted as damage, and nothing touched an idle disk.
- **Fix:** Any file error removes the segment's batches from the inventory. Nodes open 256 segments a second and probe the volume every 5 s. A failed or hung disk fails readiness, and no census counts its copies; what it can still read remains a source for repair.
- **Cost:** One small sync every 5 s. A short outage of a disk leaves third copies.
- **Also:** one unreadable segment or manifest no longer prevents a start.
- **Test:** `TestUnreadableFilesDoNotPreventAStart`, `TestCopiesOnAFailedDiskAreReplicated`.
