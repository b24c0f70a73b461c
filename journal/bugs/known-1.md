# known-1: a visit silently started over after a restart or the loss of its slot

State: fixed

- **Found by:** the project's own records, as known-1 and journal-2.
- **How it showed:** a returning visitor got an empty machine after a restart of its slot's host, or only of its agent.
- **Cause:** a host destroyed all slots with the agent's link, records were only in memory, and a record without a slot looked like a new visit.
- **Fix:** a bundled host keeps retained slots for `return_ttl`, and lists them to the next agent. Owners save records in `visits.db`. A visit with a writer and no slot is refused until `return_ttl` after its last served connection; refused connections do not renew it.
- **Cost:** that removes the wrong answer, but files in memory still end with a crash of their host (an orderly stop [saves them](journal-1.md)), and a virtual machine is still reset with its agent. Any command in a slot that is not known to be read-only counts as a write. Owners sync up to 5 times a second.
- **Test:** `TestVisitsSurviveTheirOwnersAndProxies`, `TestLostVisitIsRefusedUntilItExpires`, `TestVisitSurvivesARestartOfAllOwners`, `TestRetainedSlotWaitsForTheNextIncarnation`.
