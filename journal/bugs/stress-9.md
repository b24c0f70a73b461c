# stress-9: long typed lines stop all checkpoints of a proxy

State: fixed

Found by an independent tester (a model), as stress-9: beside 24 such connections, none of 29 sessions had a checkpoint.

**Cause.** A batch had a limit on its count and none on its size, and each new feed repeated the batch that was too large.

**Fix.** A sweep takes no further checkpoint after 2 MiB, and the next one starts with the sessions that it skipped.

**Cost.** A proxy sends about 50 MiB of checkpoints a second at most, or one large one in each sweep.

**Test.** `TestLargeCheckpointsDoNotStopTheOthers`.
