# fences-1: a takeover repeated programs in transcripts and exports

State: fixed

Found by an independent tester (a model), as fences-1: 7 of 80 idle sessions on emulators.

- **Cause:** A follower's replay advances without a record, so a checkpoint that preceded it was never renewed. The successor's replay was then not marked as repeated.
- **Fix:** That progress renews the checkpoint. A replay that is running at the crash can still report a program that the next one reports again, since nobody knows how far it came.
- **Cost:** Up to one more checkpoint for a replayed command.
- **Test:** `TestProgressOfAReplayOutdatesTheCheckpoint` covers only the signal, since a lab shows no event for the end of such a replay. The tester's script passes.
