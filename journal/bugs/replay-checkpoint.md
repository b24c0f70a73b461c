# replay-checkpoint: an idle session is reset by a takeover while its follower replays

State: fixed

- **Found by:** CI, at f6d11a0, as `TestLongTranscriptIsHandedOffAfterATakeover`. Its message was not kept. In 18 runs here, most with short pauses of random nodes, the client was reset twice.
- **Cause:** each step of a follower's replay withdrew the session's checkpoint and asked for a new one. After the limiter's burst, the backup had none for about 60% of the time.
- **Fix:** the checkpoint stays until its replacement is sent. Replacements leave half of the burst to those after a record.
- **Cost:** a successor can have an older offset of the replay, by about 100 ms. It does not mark the inputs after that as repeated.
- **Test:** `TestProgressOfAFollowerWithdrawsNoCheckpoint`.
