# quorum-4: after a filter with a large stdin and stdout, no handoff succeeded

State: fixed

- **Found by** an independent tester (a model), as quorum-4.
- **Symptom:** after `base64 -d` of 11 MB, most holds timed out.
- **Cause:** past 1 MiB of an open reply, the replay sent no input until the follower had printed all of it. The real program keeps the end in a buffer until its next input.
- **Fix:** the replay continues once all but the last 512 KiB match. The rest is verified later, before any promotion.
- **Cost:** none.
- **Test:** `TestReplayContinuesPastOutputThatAFilterHasBuffered`.
