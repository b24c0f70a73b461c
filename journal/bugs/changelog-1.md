# changelog-1: a mapped write to a file of the image was in no record

State: fixed, never released

- **Found by** an independent tester (a model).
- **Symptom:** after a host's loss, `/etc/services` had the first of two writes through a shared mapping, with no fallback.
- **Cause:** the host reported the mapped file by the overlay's inode number, which stays that of the lower layer after a copy-up. The scan has the upper layer's.
- **Fix:** a file that was copied up is matched by its birth time, which both show alike.
- **Cost:** files that were copied up within one tick of a mapped one are read too.
- **Test:** `TestRecordsHaveWritesWithoutANewChangeTimeOrAnEvent`.
