# takeover-1: a copy of a lost transcript replaces the visit's slot

State: fixed

Found by an independent tester (a model), as takeover-1, and again as history-2 and visits-15. After a takeover of a session with over 1 MiB
of transcript, one more write gave the visit an empty machine.

**Cause.** The copy did not check that the transcript was complete.

**Fix.** A pinned transcript is never copied. A pinned session closes instead of confirming a write that its slot would lack. To avoid a pin
without a fault, a session with a visit escalates at half of its transcript limit.

**Cost.** After such a takeover, the session closes at its next write. If its writes had reached no slot, the visit is refused. Resuming the
follower instead was not built.

**Test.** `TestPinnedTranscriptIsNeverCopied`, `TestSessionWithoutTranscriptConfirmsNoFurtherWrite`,
`TestVisitIsHandedOffBeforeItsTranscriptIsFull`.

At first such a session also closed at a refusal, because it compared offsets of two transcripts (`TestSessionWithoutTranscriptDeliversARefusal`).
