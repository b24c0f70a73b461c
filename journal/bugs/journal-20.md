# journal-20: after a takeover, a session with over 1 MiB is never handed off

State: fixed

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-20.

**Cause.** The backup proxy was sent no transcript of that size.

**Fix.** It gets a cheap session's whole transcript, in chunks while the session is idle, and the checkpoint after that.

**Cost.** Such transcripts cross the network once more, and count toward the backup's `transcript_total_mib`. A session is reset if its
proxy dies before that is done, about 1 s after an upload of 50 MB. A full session still loses a long transcript, which only a failover needs.

**Test.** `TestLongTranscriptIsHandedOffAfterATakeover`.
