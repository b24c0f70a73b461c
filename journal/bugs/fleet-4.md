# fleet-4: the egress of a forward that escalates is hidden as a replay's

State: fixed

Found by an independent tester (a model). `ssh -W mailhost:25` as a visit's first action left no event in any view, in 12 of 16 visits.

**Cause.** A forwarded input counted as answered by the emulator, and so as reported, if any output followed it in the transcript. The first guess was that the refusal counted as that output.
A dump of the transcript showed the emulator's empty greeting on channel 0 instead, which races with the open. Any other channel's output did the same, also to a TLS handshake that the emulator had refused.

**Fix.** An open, and an input of a forward that has been refused, count as answered only by output on their own channel. Other data still needs no reply, since an unknown protocol gets none.

**Cost.** A scan of the transcript from such an input to its channel's next output.

**Tests.** `TestRefusedForwardIsNotRepeatedAfterAnotherChannelsOutput`, and `TestEvidence`'s "egress of an escalating forward".
