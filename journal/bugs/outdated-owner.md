# outdated-owner: after an agent's removal, an owner without the record was a quorum

State: fixed

Found by a review of the code (a model). The fix of [quorum-5](quorum-5.md) caused it.

- **Symptom:** two owners had a visit's record. One was removed and the other failed, and the visit then started over on an empty machine.
- **Cause:** of former owners that had lost a member, all that were available sufficed. Of five that had lost two, so did two.
- **Fix:** a quorum is a majority of the original owners, or all that remain. After a removal, each proxy fetches the ballots of the remaining ones' visits.
  An owner that then fails counts for each visit of which it had nothing newer than the proxy has found.
- **Cost:** a visit whose latest record is only on the failed owner waits for it. So do all of its visits at a proxy that has no list, because the owner failed
  before the removal or the proxy's start. Both end when the former owners expire. `config apply` already refuses to remove two owners for that reason.
- **Tests:** `TestOutdatedFormerOwnerIsNoQuorum`. `TestLoginsSurviveAFailedAgentAfterTheRemovalOfAnother` keeps quorum-5 fixed in a lab.
