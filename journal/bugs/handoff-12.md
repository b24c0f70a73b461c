# handoff-12: a failover after a finished job closes the session

State: fixed

Found by an independent tester (a model), as handoff-12. No replacement printed `[1]+  Done`.

**Cause.** A replay omits the time in which the job ended.

**Fix.** After a divergence, a replay waits for the jobs that had ended. A session that no emulator reproduces tries a full machine.

**Cost.** That failover takes as long as the job.

**Test.** `TestReplayAfterADivergenceWaitsForFinishedJobs`.
