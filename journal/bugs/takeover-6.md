# takeover-6: after a takeover, a cheap session missed another connection's write and erased it

State: fixed

- **Found by:** an independent tester (a model), as takeover-6, history-5 and visits-9.
- **How it showed:** a later login lacked a confirmed write, with no error.
- **Cause:** the successor waited for a token that was never passed on, and writes were recorded only in a split visit.
- **Fix:** the successor's epoch ends the former owner's token, and a session on an emulator gets a free token even if the visit has a slot. Every visit records its writer, and no session can withdraw or replace a slot in which another has written.
- **Cost:** two round trips for each moved session.
- **Test:** `TestVisitsWithTwoAgentsAndAWitness`, `TestSuccessorFencesTheFormerOwnerAndTakesItsToken`, `TestRacingWritesOfASplitVisitHaveOneWinner`.
