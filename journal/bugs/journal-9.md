# journal-9: sessions stall for 30 s when a full host is paused or loses power

State: open

The project had recorded this limit. The stall is one that P10 warns of, but no fix can keep the other promises.

A proxy cannot tell a lost host from a paused one before the host answers again. P55 promises that a claimed lease survives a pause
of `lease_grace_period` with each input taking effect once, and P56 that a suspect host ends no lease. Each earlier failover breaks both:

- **A shorter timeout** closes every session whose slot cannot be replayed. The setting already offers that trade.
- **A failover of only replayable sessions** closes those whose replay then diverges or finds no slot, which today survive a pause.
- **Keeping the primary until its replacement has answered,** as for [journal-8](journal-8.md), closes none. But the unanswered input is
  already on its way to the paused host, which runs it when it resumes, so it runs on two machines and its programs are recorded twice.
  A pause of a few seconds would also ask for a second slot for all of the host's sessions at once, and those requests evict visits.

These follow from the design; none was built. `TestSilentPrimaryIsNeverReplaced` checks P56, and
`TestKnownIssueOfAPausedFullHostThatStallsAReplayableSession` is expected to fail.
