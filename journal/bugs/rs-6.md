# rs-6: the first logins of a new deployment waited for up to 4 s

State: fixed

Found by an independent tester (a model) in the fix of [owner-disks](owner-disks.md). 3 to 5 of 8 logins stalled in each of five new labs.

- **Cause:** An owner sent the id of its start only while it waited for records. A proxy that started over 3 s after it saw no id, and took the wait after the first repair for a new loss of the disk.
- **Fix:** The owner always sends the id, with a flag for the wait.
- **Cost:** None.
- **Test:** `TestProxyThatStartsLongAfterNewOwnersDelaysNoLogin`.
