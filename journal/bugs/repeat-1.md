# repeat-1: a takeover could hide acknowledged bytes

State: fixed

A reviewer (a model) found this by reading. It was reproduced in the writer, not on a running cluster.

**Cause.** A successor repeats the records of its checkpoint that may not be durable. It appended them one by one, so a batch could end among them: when it was full, or was taken by a flush.
Readers ignore a former owner's records from the successor's first one on. If only the first batch was stored, and the successor died without a standby,
the originals of the other records were unreadable, although their bytes had been acknowledged.

**Fix.** All repetitions enter one batch under the lane's mutex. A batch is stored whole or not at all. If a later batch is stored and that one is not, the epoch starts after the originals, which stay valid.

**Cost.** A batch can exceed its target size by 32 KiB.

**Test.** `TestRepeatedRecordsShareOneBatch`. Without the fix, the first batch had one of four repetitions.
