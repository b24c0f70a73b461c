# journal-51: analysts' results can be wrong or incomplete

State: open

Found by a reader of the project's records (a model), as journal-51. It lists several limits.

| Limit | Result |
|---|---|
| File exports miss mail after a packet splice | Fixed with [analysis-20](analysis-20.md). |
| A replayed background job's egress counts as the attacker's, and a shared slot's goes to the latest command's session | Open, and not attempted. The agent sees packets of a slot and not of a process, so a fix needs a mark on each process's sockets. |
| An interrupted command's programs can appear twice | Unchanged: it did run on two machines, and either may be the only one that reported. |
| A concurrent reader of the Cowrie file can see lines twice after a crash | Unchanged. The file itself has each event once, which is the promise. |
| `top` can omit a rare value past half a million | Open. The result now says so (`Ranking.IsPruned`). |
| The index can list expired sessions | Open. Exports skip them since [tools-2](tools-2.md). |

`TestKnownIssueOfTheEgressOfAReplayedBackgroundJob` shows the first open limit.
