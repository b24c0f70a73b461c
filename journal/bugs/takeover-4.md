# takeover-4: a handed-off session that was taken over has no failover

State: fixed

Found by an independent tester (a model), as takeover-4: 8 of 8 closed with their full host.

**Cause.** The backup discarded the transcript of every handed-off session.

**Fix.** It keeps them up to the same 1 MiB as others.

**Cost.** Those transcripts cross the network once more, and take the backup's memory.

**Test.** `TestTakenOverSessionSurvivesItsFullMachine`.
