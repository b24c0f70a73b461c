# journal-51: analysts' results can be wrong or incomplete

State: fixed

Found by a reader of the project's records (a model), as journal-51. It lists several limits.

| Limit | Result |
|---|---|
| File exports miss mail after a packet splice | Fixed with [analysis-20](analysis-20.md). |
| A replayed background job's egress counts as the attacker's | No longer occurs with the bundled emulators. They escalate every job but `sleep`, and a lost slot with a job is not replayed. Test: `TestBackgroundJobWithEgressRunsOnOneMachine`. Open with a third-party cheap decoy; see below. |
| A shared slot's egress goes to the latest command's session | No bug: P132 promises exactly that, and all sessions of a slot are one visit. |
| An interrupted command's programs can appear twice | Unchanged: it did run on two machines, and either may be the only one that reported. |
| A concurrent reader of the Cowrie file can see lines twice after a crash | Fixed with [analysis-3](analysis-3.md). |
| `top` can omit a rare value past half a million | Fixed. The pruning bounds what a value can have lost. Unless the last listed count exceeds that, all values are counted again, in hash partitions that fit in memory. That costs a pass for each 64 MiB. Test: `TestRankingAgreesWithAScan`. |
| The index can list expired sessions | Fixed. Only whole blocks were deleted. An update now hides each session past the retention of which a complete read finds nothing, and spends at most a tenth of its time on that. Test: `TestExpiredSessionIsNotListedBesideALoggedOne`. |

## The open case

A third-party cheap decoy accepts a background job, a full follower runs it and is lost or released, and a second follower replays it.
The job's egress then counts again if a newer input has arrived. `TestKnownIssueOfTheEgressOfAReplayedBackgroundJob` shows that on the tracker; it was not reproduced on a cluster.
These designs were rejected by reasoning, and not built:

| Design | Why not |
|---|---|
| Mark the sockets of a replay's processes | If the first follower ended before the job's request, the replay's is the only one, and the mark would hide it. On an external host the agent sees only packets. |
| Hide an attempt that equals one of the first follower | A beacon or a repeated download has equal attempts that are new. |
| Mark no input as repeated, and discard earlier followers at the commit | A session that never commits would count every foreground request twice. |

On an external host no fix is possible: the job and a newer input can send the same packets at the same time. On a bundled one, the first two designs together might be exact.

## Later fix

[Reports name their leg](../attribution.md), and only a promoted leg's are shown. The first follower of the open case is not, whenever its job sends. Test: `TestEgressNamesTheLegOfItsSlot`.
