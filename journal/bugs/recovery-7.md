# recovery-7: a filtered follower omits uploads after a rebuild of the index

State: fixed

Found by an independent tester (a model), as recovery-7. Beside a console, two Cowrie followers wrote 0 of 10 `file_upload` events.

- **Cause:** a session that starts to match gets its earlier files from the index. Another process had not hashed them again yet, and the follower later skipped them as already passed.
- **Fix:** such a follower waits until the index has hashed as far as its checkpoint. The earlier files also include those that it will skip on later pages.
- **Cost:** it writes nothing while another process rebuilds the hashes.
- **Test:** `TestSelectionWaitsForTheFilesOfARebuiltIndex`.
