# visits-8: processes are killed in a slot that uses 100 MB

State: fixed

- **Found by** an independent tester (a model), as visits-8.
- **Symptom:** 15 of 24 sleeping children were killed.
- **Cause:** a shared page counted once for each process.
- **Fix:** a sum over the limit is confirmed with proportional sizes.
- **Cost:** that walks page tables in the shared monitor, so processes that together map over 16 times the limit are still killed by their resident sizes.
- **Test:** `TestSharedPagesCountOnceTowardTheMemoryLimit`.
