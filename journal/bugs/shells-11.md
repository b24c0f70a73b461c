# shells-11: a login is closed if its agent restarts before its full host

State: fixed

Found by an independent tester (a model), as shells-11. An agent restarted 8 s before its full host. A departed visit's login was closed after 2 s, instead of waiting for up to 45 s. No data was lost.

**Cause.** The list of awaited slots was only in the agent's memory. A restarted agent reported every slot as gone while its host refused connections.

**Fix.** For 45 s after its start, or until the host lists its slots, an agent has the logins of visits with writes wait. It still refuses renewals, so a connected
writer replaces its slot as before. A login that waits for a slot now stops when the visit's record no longer names that slot.

**Failed attempts.** None. Saving the list at the host's exit would miss an agent that stops first.

**Cost.** If the host stays down, such a login closes at the end of those 45 s, instead of after 2 s.

**Tests.** `TestLoginWaitsForAHostThatStartsAfterItsAgent`, `TestOpenInSlotStopsWaitingForAnObsoleteSlot`.
