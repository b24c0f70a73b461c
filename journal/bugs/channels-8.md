# channels-8: a reader that pauses for 60 s gets a truncated reply

State: fixed

Found by an independent tester (a model), as channels-8: 3 of 60 reply sizes ended early with a clean EOF, if the server had closed.

**Cause.** The session finished while its last 256 KiB were still queued, and a finished session gets one minute to write.

**Fix.** A decoy's close, or the last reply after a half-close, ends the session only once all output is in the socket.

**Cost.** Such a session keeps its decoy connection meanwhile, as one with a longer reply already did.

**Test.** `TestSessionEndsOnlyOnceItsLastOutputIsWritten`.
