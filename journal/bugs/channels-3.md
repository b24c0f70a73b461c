# channels-3: after a finished background job, all voters diverge

State: fixed

Found by an independent tester (a model), as channels-3: after `sleep 1 &` was shown as `Done`, 5 of 8 sessions got the giveaway.

**Cause.** A replay omits idle time, so a voter's job was still running. Waiting for it would miss the vote's deadline.

**Fix.** An emulator runs a background job by the original times of its inputs, which a replay now reports once the session has had a job.
Open voters do not rest while a job runs, since it would end before they got their input.

**Cost.** Voters replay each input while a job runs.

**Test.** `TestReplayedJobFollowsOriginalTimes`.
