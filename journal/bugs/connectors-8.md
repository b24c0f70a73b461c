# connectors-8: with `--real`, queue ids lose four digits at the handoff

State: fixed

- **Found by** an independent tester (a model), as connectors-8.
- **Symptom:** `A056E79E884` from the emulator, and then `31A7147` from Postfix.
- **Cause:** an id ends in the queue file's inode number. The emulator invented six digits, a slot's file system has two, and the learner discarded the length.
- **Fix:** the learner keeps a length other than 11 in the placeholder, as in `{queue_id:7}`.
- **Cost:** an existing persona has to be learned again to gain from it. An earlier build prints the new placeholder literally, so do that after the upgrade.
- **Left:** only the length is learned, so the emulator's inode digits still differ from the slot's.
- **Test:** `TestQueueIDHasTheLearnedLength`.
