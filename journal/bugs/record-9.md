# record-9: a throttled source's small replies waited behind its downloads

State: fixed

Found by an independent tester (a model), as record-9. Every 1,400th Modbus reply took 3 s.

- **Cause:** Small replies added up to a charge of 128 KiB, which queued behind the source's others.
- **Fix:** Each input exempts 512 bytes of output, and up to 16 KiB after a pause.
- **Cost:** A throttled source can log that much more for each input.
- **Test:** `TestSmallRepliesOfAThrottledSourceDoNotWait`.
