# stress-7: yanked lines grow the log's backlog without bound

State: fixed

- **Found by** an independent tester (a model), as stress-7.
- **Symptom:** with capture nodes paused, 144 KB of Ctrl-Y and Enter queued 860 MiB.
- **Cause:** the proxy waited for the log only before it read the socket, but an adapter can expand one read into many large inputs.
- **Fix:** it also waits after each 256 KiB of decoded input, which covers decompression too. The SSH adapter ends a message at each key that can expand, so one `Read` does bounded work.
- **Cost:** one check of the backlog for each 256 KiB.
- **Test:** `TestDecodedInputWaitsForTheLog`.
