# Review of changed tests and promises

An independent reader (a model) that wrote none of the changes compared commit 4367159 with 151484b. The verdicts come from
reading, not from runs, and later commits are not covered. Added cases and mechanical edits are omitted.
No existing workload file or random seed changed.

## Existing tests and checker rules

| Test | Change | Verdict |
|---|---|---|
| `TestVisitsKeepTheirStateThroughFaults` | cc73556 overwrote it with a test that has another workload and seed, and gives no reason | **Weaker; restore it.** The checks of false handoffs, coverage and reattachment after a pause are gone |
| `TestOldestDepartedVisitIsResetFirst` | A unit test instead of a lab test | **Weaker.** The order is checked, but not an evicted visitor's return |
| `TestSSHClientCases` (half-close), workload script `stdin_late_vote` | None, but `sleep 1` now escalates | **Weaker.** Both leave the emulator. `TestScriptsAndSlowCommands` still covers the vote |
| Simulator: late winners | After a stall across the deadline, a voter may beat a giveaway for 10 ms more | Looser on purpose (journal-13), and only in that case |
| `TestIdleVisitSurvivesChangesOfItsOwners` | One owner returns before the next is killed | Looser on purpose: a majority is needed. New partition tests check what that gains |
| `TestEarlyAcksAreDetectedWithoutGate` | One early ACK in three echo sessions, not in one | Slightly looser negative control; accepted. `TestGate` is unchanged |
| Generator: MSS | Not compared when the window limits it | Slightly looser; removes a false finding |
| Checker: lost state | A killed host no longer excuses an empty machine | Stricter, but any failure of such a session now counts as faulted, not only a refusal |
| Checker: hangs, exit statuses, upload checksums; `runBench`, `TestBenchmarkRunsWithoutRoot` | New rules; an exact exit status | Stricter |
| `checkHistories` in `test/faults` | Received output must be on two machines | Stricter |
| `TestPacketsLeaveWithoutTheRules` | No reflected packet is tolerated | Stricter |
| `TestStreamingReplyIsJudgedOnPrefix`, simulator: prefixes | A prefix decides at the deadline, not after 10 ms | Stricter on giveaways; the delay is a cost |
| `TestVisitsSurviveTheirOwnersAndProxies` | Files survive agents' restarts; a destroyed visit is refused | Stricter |
| `TestOverloadedProxyGivesItsSessionsAway` | Adds sessions that cannot move | Stricter |
| `TestEvictionOrder`, `TestMinorVisitsDoNotEraseEscalatedOnes`, `TestReserveResetsNoWrittenVisitWithoutDemand`, `TestDepartedVisitsOutweighTheSpeedOfAHost` | No visit is reset for a reserve | Stricter on retention. The reserve's assertion went with the reserve |
| `TestFailedPrimaryIsReplacedWithoutReset` | Waits for the commit after an agent's kill | Same assertions. Only the other faults still send a command during the failover |
| `TestPacketSplice`, tshark's dissector, source ports, `Pause` | Order of subtests, and faults of the harness | As strict |
| `steer` tests | A plain copy; a deadline for each exchange | Same assertions; the deadline only guards against hangs |
| `TestCompressedSegmentsReadBackAfterPowerLoss`, `TestRemovalBeforeRepairDoesNotHideMissingRecords`, `eraseDisks` | A node is removed, not hidden; nodes stop together | As strict |
| Index conversion, handoff quality and ranking tests | An old index is rebuilt; real hashes | As strict for the remaining code. Compatibility tests cover two releases |
| `TestBackgroundJobsMatchSandbox`, `checkTypeAhead` | Avoid a `sleep` that would escalate | As strict |
| Simulator mutants, `TestMissingHeaderRulesAreDetected` | Mutations follow the code | As strict |
| `TestAgentRejectsSettingsThatNeedRestart`, `TestOtherVersionIsRefused` | `return_ttl` may change; link version 4 | Follow the behavior. A lab test applies a new `return_ttl` |
| `TestRootlessMachinePassesTheSameTests` | Skips one new test that needs root | As strict |

## Promises that the manual narrowed

| Promise | New limit | Verdict |
|---|---|---|
| Idle sessions are taken over | Not from a lost machine while a switch is down | Open bug (owners-4) |
| Flows survive a switch's loss | A stopped switch does not learn of moves | Replaces an older limit; needs a known issue |
| Each Cowrie event is exported once | Rotation within the directory tree; a filter must match within 2 minutes of the end | Remainders of analysis-3 and 11, which are marked fixed |
| The webhook posts each URL | Up to 8 KiB | Remainder of analysis-12, likewise |
| No voter wins after the deadline | Except after a stall | Recorded cost of journal-13 |
| One owner of a visit suffices | Two of three | Recorded cost of visits-partition |

## New tests

About a third of the new files were read, and all were searched for skips. None of those read lacks an assertion or clearly fails under load.
`TestReplayKeepsTheOrderAndTheRefusalsOfWrites` relies on time margins, so it is the likeliest to.
The simulator treats every input as read-only, so it does not reach the new ordering of writes.
At this commit `test/knownissues/run.py` has no scripts, passes without any, and is not in CI; the README has no known issues.

## Changes after the review

`TestVisitsKeepTheirStateThroughFaults` is restored unchanged, and passes. `TestEvictedVisitIsRefused` checks an evicted visitor's return.
The checker excuses only a reset after a lost machine. The simulator's writes count as writes. The known issues have their scripts, run in CI and are in the README.
These changes had no second reader.
