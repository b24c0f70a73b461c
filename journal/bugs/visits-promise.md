# visits-promise: an owner forgets a promise, and a visit gets two machines

State: fixed

Found by a rare failure of `TestRandomPartitionsNeverGiveAVisitTwoMachines`: a session wrote on an empty machine after another's confirmed write.

**Cause.** An owner deleted a visit without a state when its last connection failed, and stored no promise. It could then accept a ballot
below one that it had promised, and the higher proposal later replaced the confirmed state.

**Fix.** A promise is kept for `return_ttl`, and is logged before it is reported.

**Cost.** One more entry in the change log for a connection's first change.

**Test.** `TestPromiseOutlivesItsConnectionAndItsOwner`.
