# manual-2: a raised `return_ttl` did not apply to departed visits

State: fixed

Found by an independent tester (a model), as manual-2.

- **Symptom:** `config apply` raised `return_ttl` from 20 s to 10 minutes, just after four visits had departed. They returned after 27 s to empty machines.
- **Cause:** each expiry used the value from its start: an agent's idle slot, an owner's record, and the time for which proxies ask former owners. Only full hosts followed an increase.
- **Fix:** the timers of slots and records compare the time since the departure with the current value before they expire. Owners store that time, so it also counts after a restart.
  The increase is added to unexpired former owners (on proxies and in the settings), their listed records, saved slot generations and inherited sessions. A closed session's copy waits for the higher value. A lower value shortens no departed visit, as before.
- **Cost:** two optional fields, which earlier builds ignore: `departure_time` in `visits.db`, and `extension` in the settings' former owners. A record that an earlier build has stored keeps its expiry until its visit returns.
  If a second former owner has failed, a visit that only it had can wait longer, by the increase.
- **Rejected, by reading:** to change the former owners' `expiry_time`, which identifies them since [revoke-4](revoke-4.md). To revive a record that expired while its owner was stopped, since the other owners may have ended that visit.
- **Follow-up:** a tester's lead showed that lowering and restoring `return_ttl` extended former owners each time. The settings now store `highest_return_ttl` (optional), and proxies count from the change
  (`TestRestoredReturnTTLDoesNotExtendFormerOwners`, in both packages). Listed records, slot generations and inherited sessions still get each increase, so they are only kept longer.
- **Tests:** `TestIdleSlotFollowsOnlyARaisedReturnTTL`, `TestGenerationOfARemovedSlotFollowsARaisedReturnTTL`, `TestRaisedReturnTTLAppliesToDepartedVisits`, `TestRaisedReturnTTLExtendsFormerOwners` and `TestRaisedReturnTTLExtendsOnlyUnexpiredFormerOwners`.
