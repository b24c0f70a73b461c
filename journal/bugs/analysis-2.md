# analysis-2: a former owner's void records were exported and indexed (also takeover-13)

State: fixed

Found by an independent tester (a model), as analysis-2. After a takeover, commands appeared twice, with commits that never applied.

- **Cause:** Only sorted reads applied epochs.
- **Fix:** A session's row keeps the first sequence of each epoch, and the index, the counters and the feed drop what that voids. If a void record was indexed first, the session is undone and applied again from the log.
- **Cost:** A follower [retracts](follower-retraction.md) a record that it wrote before the new owner's first one existed. The index is rebuilt.
- **Test:** `TestVoidRecordsAreInNoViewWhateverTheirOrder`.
