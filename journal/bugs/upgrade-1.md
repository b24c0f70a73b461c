# upgrade-1: a full host ignored a raised `return_ttl` for existing visits

State: fixed

- **Found by:** an independent tester (a model), as upgrade-1.
- **How it showed:** after a raise from 15 s to 10 min and an agent's outage of 50 s, 3 of 6 visits were refused. The control lost none.
- **Cause:** the host learned the value only from the request that created a slot, and an archive kept that value too.
- **Fix:** the agent sends the value to each new incarnation of a host's link, and at each change. The host raises it for all slots, and keeps it in `slots/return_ttl` for the archives that its next process finds. A host announces the new frame, so an older one is not sent it.
- **Cost:** a lowered value does not shorten how long a host keeps an existing slot without an agent. A running agent still releases it on time.
- **Test:** `TestRaisedReturnTTLAppliesToExistingSlots`, `TestHostIsSentEachReturnTTL`.
