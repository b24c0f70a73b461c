# journal-16: a failover closes a session that no decoy reproduces

State: open

Found by a model that read the project's journal. It followed a delivered giveaway, or the notice of a killed job.

**Cause.** A replacement must match each delivered byte. No healthy decoy prints the giveaway, and bash's notice has three positions.

**Attempts.** A full machine is now tried as well. Accepting a replacement that differs would break the promise of one coherent server, and
the promise of failover excludes such sessions. Neither trigger was run again.

**Test.**
`TestKnownIssuesOfFailover` expects the failure.
