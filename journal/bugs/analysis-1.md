# analysis-1: a webhook's outage stopped every other export

State: fixed

Found by an independent tester (a model), as analysis-1. Other commands waited 10 s for hashes, and exited with 1.

- **Cause:** The process with the hasher's lock hashed only between pages, and was blocked in its consumer.
- **Fix:** It keeps hashing in the background while a page is being delivered.
- **Cost:** None.
- **Test:** `TestBlockedConsumerKeepsHashingForOthers`.
