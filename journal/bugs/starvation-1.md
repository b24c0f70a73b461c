# starvation-1: visits that only write take the slots of escalations

State: fixed

- **Found by:** a model. With one full host and 100 new sources a second that ran `echo x > /tmp/f`, 3 of 16 escalations committed.
- **Cause:** a write was saved by a replay into a slot, which its visit then kept.
- **Fix:** writes are [stored as data](../visit-store.md).
- **Test:** `TestWritersTakeNoSlotFromEscalations`.
- **Under load:** `writers.yaml` has two full hosts, with which 8d213c5 does not starve either, so it shows [the cost](../visit-store-cost.md) and not this bug.
