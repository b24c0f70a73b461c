# journal-51: analysts' results can be wrong or incomplete

State: open

Found by a reader of the project's records (a model), as journal-51. It lists several limits.

| Limit | Result |
|---|---|
| File exports miss mail after a packet splice | Fixed with [analysis-20](analysis-20.md). |
| A replayed background job's egress counts as the attacker's, and a shared slot's goes to the latest command's session | Open, and not attempted. The agent sees packets of a slot and not of a process, so a fix needs a mark on each process's sockets. |
| An interrupted command's programs can appear twice | Unchanged: it did run on two machines, and either may be the only one that reported. |
| A concurrent reader of the Cowrie file can see lines twice after a crash | Fixed with [analysis-3](analysis-3.md). |
| `top` can omit a rare value past half a million | Fixed. The pruning bounds what a value can have lost. Unless the last listed count exceeds that, all values are counted again, in hash partitions that fit in memory. That costs a pass for each 64 MiB. Test: `TestRankingAgreesWithAScan`. |
| The index can list expired sessions | Fixed. Only whole blocks were deleted. An update now hides each session past the retention of which a complete read finds nothing, and spends at most a tenth of its time on that. Test: `TestExpiredSessionIsNotListedBesideALoggedOne`. |

`TestKnownIssueOfTheEgressOfAReplayedBackgroundJob` shows the first open limit.
