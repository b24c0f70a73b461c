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

## Changes since aef2504

A second reader (a model) that wrote none of the changes compared commit 4ec3ed9 with aef2504. Added cases and mechanical edits are omitted.
It wrote and ran the restored cases, which had no further reader.

| Test | Change | Verdict |
|---|---|---|
| Checker: hangs | A wait for a connection's first output is a hang from 15 s, not 10 s | **Weaker.** P90 needs that only under overload. With `timeout_ms: 10000`, as in most of `workloads`, such a hang is never a violation |
| Checker: refused inputs | A replay may have another input there, if that fails | Looser on purpose. The two errors may differ |
| Known issue journal-50 | Script deleted | **Weaker.** Its cron case still shows, and has no test |
| Known issues journal-8, 20, 21, 26, 28, 31, 33, 35, 36, 40 to 42, owners-4, protocols-4 and 7, quorum-3, record-4 | Go tests or narrower scripts replace them | Each old script passed once on a434b09. The Go tests omit a stopped MariaDB and a silent S7comm connection |
| Known issues journal-45 and 52 | Go tests replace them | Narrower: no cluster, and only the host's descriptor limit. The scripts were not run again |
| `TestFileContentsAreNeverTranslated` | PIDs behind OpenSSH are now equal, so nothing could be translated | Restored by `TestDifferingIdentifiersInFilesAreNeverTranslated`, which requires a UUID to differ |
| `TestSSHClientCases` (half-close), `stdin_late_vote` | Both still left the emulator | Restored: each also has a sleep of 0.2 s, and `TestLongSleepOnAnEmulator` has those of 1 s |
| `TestOperatorsHostIsSlot`, known issue journal-32 | `escalate_unsupported` is off | As strict. Another test has the shipped rules |
| `TestEvictedVisitIsRefused`, `TestOnlyALiveExternalServerEndsASession`, `TestCommandsMatchSandbox`, `checkAddedKey`, tests of `COM_CHANGE_USER`, the throttle, closes and event files | Follow a fix | As strict, with the new tests of the former inputs |
| `TestRootlessMachinePassesTheSameTests`, `TestRestoredShellHasItsFiles`, `make test-race` | Omit new tests, files of unmapped owners, and an allocation count | No earlier coverage is lost |
| Checker: votes, columns, memory totals, incomplete replies; simulator | New rules and fewer exemptions | Stricter. Under congestion, the proxy's own record shows that a reply was late |
| Checker: a late connection without server records | It is not checked, and the run is invalid | Accepted; such a run exits with 2 |
| Compatibility, ranking, stalled channel, MariaDB reuse, agent restart, reset command, bridge and SACK tests | More or exact assertions | Stricter |

| New "no bug" | Verdict |
|---|---|
| journal-16 | Agreed, by P38, P53 and P54. The undiagnosed close of run 7003 is not explained |
| Parts of journal-17, 42 and 52, and of tools-11 | Agreed |
| Part of journal-50 | No promise names stopping cron. But `systemctl` reports it inactive while `pgrep` lists it, which an attacker can notice |

Another reader (a model) compared these diffs, without running the tests.

| Test | Verdict |
|---|---|
| `TestOnlyResetSessionsEndInAPartialPartition`, `startSilentClients` | Stricter. The wait for ACKs makes the clients silent, as the test assumes. The assertions remain, and keepalives are lost too |
| `TestMoveOutlastsTheLossOfOneOfTwoSwitches` | As strict: the same steps, in helpers |
| `checkReusedTuple` | As strict. Only `EADDRINUSE` is retried, which precedes any packet |

## Four replaced tests, and five fixes reverted

A reader (a model) that wrote none of these ran each test named below against a reverted fix or a mutation, except where it says "by reading". The tests that it added had no further reader.

| Former test | Replacement | Verdict |
|---|---|---|
| `TestRepairRestoresOnlyUnexpiredSegments` | Keeps the retention, on a full volume | As strict. It fails if expired batches do not count as held, and if a restart forgets them |
| `TestHandoffQualityIsCountedOnceAndAddedToAnOldIndex` | `TestHandoffQualityIsCountedOnce` | Was weaker: nothing checked the counters after an upgrade. `TestIndexContinuesAndRebuilds` now does, for each release |
| `TestReserveResetsTheOlderVisitAndNotAFreshUpload` | `TestReserveResetsNoWrittenVisitWithoutDemand` | Stricter, by reading: the same steps, and neither visit may end. `TestEvictionOrder` has the order under demand |
| `TestVersion2IsNotConvertedWhileInUse` | `TestOutdatedIndexIsRemovedOnlyWhenUnused` | As strict for version 2: a used file stays, and an unused one goes. It took its names from the code, and so missed [index-version-4](bugs/index-version-4.md); corrected |
| `TestKnownIssueOfAFenceWhoseHoldersAreErasedAndStopped` | `TestFenceAppliesWhileItsOnlyRemainingHolderIsStopped` | Requires the fix, with a stream that is older than its fence, as a proxy's is. No second reader yet |
| `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne` | The owner fails 1 s after the removal | A failure in the same instant cannot be served safely: see [outdated-owner](bugs/outdated-owner.md), whose test has that case. No second reader yet |

| Fix | Its test without the fix | Part that no test covered, and its new test |
|---|---|---|
| transfers-2 | Fails | |
| upgrade-3 | Checked only a method that the fix added | The gauge and the command: `TestAgentDrainWaitsForTheVisitsOfAStoppedHost` |
| ledger-1 | Fails | The exported `sensor`: `TestSensorIsTheProxyAtTheTimeOfTheEvent` |
| webhook-retraction | Fails | The index's part: `TestRetractionNamesTheSequenceAndEpochOfTheVoidRecord` |
| A hang before the greeting | Fails | The dial that enables it: `TestClientDetectsHangsIfItsTimeoutReachesTheHangTimeout` |

## Changes from c37d3c4 to 868fab85

A second reader (a model) compared the diffs of tests that it had not written. It ran the former versions of the first two; the other verdicts come from reading. Added cases and mechanical edits are omitted.

| Test | Change | Verdict |
|---|---|---|
| `TestSessionLeavesAHungCheapExternalServer` | Only reads before the hang | **Weaker.** The former version fails: after a write, the session waits without a bound. That is part of the open journal-8 again, since a replay would repeat the write. `TestSilentCommandRepeatsNoWrite` requires the wait |
| `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne` | The owner fails 1 s after the removal, not at once | **Looser on purpose.** The former version fails: the login waits until the owner returns or the visit expires. That is the recorded cost of outdated-owner, and `TestOutdatedFormerOwnerIsNoQuorum` has the immediate failure |
| `TestIrreproducibleResultEscalatesButIsAnswered` | Two commands that create a name with a time moved to `TestTimeIsNotStoredInAName` | Looser on purpose: they are refused, not answered, while no slot is free. The recorded cost of restore-3 |
| `TestDigestOfVolatileValueEscalatesButIsAnswered` | Permits a field of the type `fragment` | As strict for a handoff, which compares it exactly. A copy of a visit ignores the whole line that has one |
| `TestSessionOfALostProxyEndsItsUploadAndClosesOnce` | The late close has the reason `proxy lost` | As strict. `TestFeedReplacesADerivedCloseByOneWithAnotherReason` has the other case, and requires a retraction |
| `TestEvictedVisitIsRefused` | The visit has a path that no archive holds | As strict: the refusal remains, and more survivors are checked |
| `TestVisitsSurviveEvictionAndARestartOfTheirHost` | Files are required where a refusal was | Stricter. Its early login races with the restart; `TestDepartedVisitWaitsForTheRestartOfItsHost` has the wait and its end |
| `TestLineEditor` | A repeated line stays in the history | As strict; follows clientside-5 |
| Known issues credits-3, restore-3, redis-fields and erased-fences | Regression tests replace them | As strict, except that Redis's `INFO` with another uptime must still diverge. The scripts were not run again |
| Known issues protocols-4 and journal-8 | Narrower triggers | The former case of protocols-4 is a regression test. For journal-8, see the first row |
| `TestFenceAppliesWhileItsOnlyRemainingHolderIsStopped` | Replaces the known issue erased-fences | Stricter: three kinds of lost disk, and other sessions must continue. Its writer was connected before the fault; the former test's was new, and a restarted proxy has no session to fence |
| Known issue journal-50 | Script deleted | `TestStoppedDaemonHasNoProcess` replaces it; not compared in detail |

Another reader (a model) read two changes of the first. `TestOutdatedIndexIsRemovedOnlyWhenUnused` is stricter, since it no longer takes the file names from the product. `TestIndexContinuesAndRebuilds` only gains a check.

A further reader (a model) read the changes after 9f120e5. `TestOutdatedCheckpointIsNotResumed`, whose broken build has one more replacement, is as strict.
So are `TestIdleVisitSurvivesChangesOfItsOwners` and `TestGenericWritesWithoutReadOnlyTakeOnlyAFreeMachine`. `TestNextLoginHasTheWriteOfAnEditedLine` is stricter.

Two readers (models) read the changes after 3600eb2. The regression tests that replace the known issues unknown-line and final-1 are as strict as those.
One noticed, as batches-2, that 39850a08 had overwritten the file of `TestHostIsSentEachReturnTTL`. That test is restored unchanged.
A third approved the narrower script of the known issue clientside-3.
A fourth found `TestUnmarkedPromptPrecedesTheEchoOfTypeAhead` as strict as the known issue retype-4, although four mutations of `queuedline.go` survive it.

`TestWritesWithoutASlotSurviveTheirProxy` failed once when its first line was from stdout. It accepts either order of stdout and stderr, and still requires the fork error.
A second reader (a model) accepted that change. Another accepted e81f61d, which ends the background refreshes of the tests that remove an owner.

`TestGeneratedTerminalLinesMatchSandbox/3` failed once under load. In `ls -a | wc | grep … >> 'g h'`, real Bash creates the file while `ls` runs, so both counts are right.
The generator now puts braces around a redirected pipeline that may read the working directory. The seeds and the random sequence are the same, and 478 exchanges match before and after.
A second reader (a model) found that as strict. It also accepted the header check of [overtaken-ack](bugs/overtaken-ack.md), which is marginally looser: a segment without a payload may arrive late by any distance.

Another reader (a model) found `TestEventsOfADiscardedMachineAreOmittedUntilItBecomesPrimary`, which had asserted outages-2, as strict as before. So are `runScriptWithTarget` and `TestIdleUploadIsCompletedByItsNextRecord`.

`TestCopyKeepsTheDelayOfTypeAheadAfterOutput` had asserted release-1. A second reader (a model) found its new assertions as strict.

`TestConsoleAgreesWithWhatAttackersSaw` failed in CI under load, and then in 1 of 42 runs: the operator's request found no slot. The test had assumed that the session's follower survives the refusal.
It now repeats that request once. Pausing the host before the login or the terminal instead changed the stall, and failed every run.
A second reader (a model) agreed that the test was wrong, and required two changes to call it as strict: "no slot" must follow the request, and the deadline must stay. Both are made.

`TestGuests` failed once at a load average above 100, when a handoff to a whole VM missed the 10 s of `sessions escalate`. Its cause was not traced, and the test is unchanged.

A second reader (a model) read the changes of [header-check](bugs/header-check.md), [test-pauses](bugs/test-pauses.md) and [refused-program](bugs/refused-program.md), and found the earlier tests wrong or obsolete.
Two are slightly looser: the header check accepts any number of copies of a delayed segment, and the second successor of a takeover need not send a probe.
The eviction test no longer runs with hedging and silence detection. The test of refused-program is stricter on discards, but no longer checks the other effects.

Another reader (a model) found the replacement of [wtmp-lines](bugs/wtmp-lines.md) stricter.

## Changes from 8d213c5 to 81a97bd4

A second reader (a model) that wrote none of them compared all 1,368 test functions of 8d213c5. 63 are gone or renamed, and about 120 changed, most only by `t.Parallel` or a moved name.
It also read the helpers of the lab tests, the checker and the stages of CI. Verdicts come from reading, unless a row says otherwise. The restored checks had no further reader.

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueOfASlowMachineWithoutBarriers` | Deleted, although handoff-1 is open | **Was weaker.** Restored, and run |
| `TestSlotThatRanARefusedInputIsReplaced`, `TestUnparsedDataIsNoWriteOfTheVisit`, the write of `TestMissingSlotIsRestoredOnlyWithoutALaterWrite` | Deleted, although the behavior remains | **Were weaker.** Restored, and run: `TestSlowSlotThatRanARefusedInputIsReplaced`, `TestUnparsedDataNeedsNoPin`, and a case that requires the refusal of that write |
| `TestReturningReaderSeesEveryConfirmedWriteInOrder` | Its 5,000 seeds gave way to the simulator's log invariant, five mutants and the model of the visit's log | As strict for data. **Weaker** for handoffs: no seeded test requires one after overlapping sleeps, whose rules were deleted. `TestReplayKeepsTheOrderAndTheRefusalsOfWrites` keeps its fixed cases |
| Tests of copies, backups, retained followers, withheld refusals and `EarlierLogins` | Deleted with those | Internals. `deltas_test.go` of the session and of the emulator require the write where they accepted a close |
| Tests of discards and `command_id` | `promotion_test.go`, `TestReportsNameTheInputThatStartedTheirAncestor` | As strict, and no report is retracted. Sessions of 8d213c5 now show a loser's reports, as the changelog says |
| `TestOldCopyOfAHostsDirectoryRollsNoVisitBack` | Accepts a refusal or the latest state, not only a refusal | As strict: the old state fails either way. Which outcome occurs is a race with the archive; `TestDepartedVisitsSurviveTheLossOfTheirFullHost` requires the survival |
| `TestFailoverWithoutAMajorityMissesNoWrite` | One more link is cut | As strict: the new repair could end its scenario early. It also passed one run without that cut |
| `TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne`, `TestIdleVisitSurvivesChangesOfItsOwners` | A repair precedes the second failure | **Looser on purpose.** An erased owner no longer votes at once, so a second failure before its repair makes logins wait. `TestOwnerWithAnOldDiskDoesNotVote` has that case |
| `TestGenericWritesAreSavedAfterAnOverlapHasEnded`, and two other generic tests | The visit stays on its server | Stricter on data. **Looser on purpose** on handoffs: after an overlapping write or an irreproducible reply, the visit never reaches a full machine |
| `TestVisitsMatchTheirModel` | More kinds of writes, and an old or empty disk; so other sequences from the same seed | Stricter: no read may lose a write that an earlier one showed |
| `TestWritesSurviveASlotShortage`, `TestWritesWithoutASlotSurviveTheirProxy`, the tests of `pendingcopy_test.go` and of stored times | Require the file where a close, a wait or a refusal was | Stricter |
| `TestNextLoginHasTheWriteOfALineFromSavedHistory`, `TestUnknownTerminalStateEscalates` | One more Up; two cases no longer escalate | As strict: the emulator now has bash's history file, which `TestSavedHistoryMatchesBash` compares |
| Containment tests of renames, bridges and flushes | `TestNoChangeOpensARouteWhileTheAgentIsStopped` | Stricter: all probes, the agent's machine is observed too, and the former known issue is a case. The controls still require a leak without containment |
| `TestMissingHeaderRulesAreDetected` | `TestMissingMachineRulesAreDetected` | As strict for a leak. Without the header rules, no packet can leave the namespace any more, and no test requires `doctor` to report their absence |
| `TestRootlessMachinePassesTheSameTests` | `requireHostRoot` replaces part of its list of names | As strict: only the same tests and new ones are skipped, and the parent process runs each |
| Fault tests with source patches | Failpoints, with the same limits; three sleeps became events | As strict. `TestStoppingProxyGetsNoNewConnections` uses SMTP and a failpoint, since a stop no longer waits for a slot |
| Checker: epochs | A first owner with the cause `handoff` has epoch 1 | Looser on purpose (field-2). A skipped epoch, a late commit and an earlier reply are still violations |
| Checker: constants; simulator | New rules and mutants | Stricter. No workload changed |
| `TestConsoleAgreesWithWhatAttackersSaw` | The ranking has one session, not two; another unit | Follows console-9 and 14. `TestWrittenFilesAreRanked` keeps written files |
| Scripts and Go tests of known issues | Fixed ones are regression tests; journal-7, 9, 18, 32, 63, 71 and reunion-1 are Go tests | The ports keep their triggers and limits, without the scripts' control runs. Narrower: migration-1 and restore-6 have unit tests in place of a lab, and no test escalates a generic visit after the shortage of protocols-4 |
| Stages of CI | Six tests of timing run last, on an otherwise idle machine; the race run has all of `capture` | No former test is omitted. Those six keep their own load, but have lost that of other tests. The new `TestVisitsOfTheReleaseKeepTheirFiles` is in no stage, and `test/compatibility` has no files of 8d213c5 |
| Later, up to 70795304: eviction tests; the simulator's check at a handoff | No slot only saves writes; a slot must have applied the log, not only been sent it | Internals; stricter |

## Changes after 81a97bd4

| Test | Change | Verdict |
|---|---|---|
| `TestOpenSSHClients/verbose_login` | Runs `cat`, not `true` | As strict, by a second reader (a model) |
| `TestVisitsSurviveTheirOwnersAndProxies` | Its last 12 logins are concurrent | As strict, by a second reader (a model): the same 12 visits and assertion |
| `TestBuildThatRollsStateBackFails` | Kills both full hosts, not one; its defect also prevents idle archives | The same assertion, on more rollbacks. The product's run of that workload is unchanged. A second reader (a model) agrees |
| `test/compatibility` | Has files of 8d213c5 | Closes that gap, except for a bucket's objects and the contents of its visits, which have expired |
| `TestHostAttemptsAreReported` | Requires that a spoofed query is blocked | Fails without the header rules. `doctor` still cannot see their absence |
| `TestGenericVisitEscalatesAfterAShortage` | New | Closes the gap of protocols-4 |
| `TestSlotAttemptsAreShownWithTheirSession`, `TestSlotReachesNoOtherSlotEvenByForwarding`, `TestNoPacketLeavesAMachineOrASlot`, `TestGuests/operator's_guest` | A connection to a node's address must get the sinkhole's status 200 and its event, not a refusal or a timeout | As strict, by a second reader (a model): no node answers plain HTTP with that status, and the observers still require no arrival |
| The stream cases and `FuzzServices` of `containment/sinkhole` | Moved to `decoy/fakeserver`, with more cases. The fuzzer also compares the output | As strict, by a second reader (a model) |

## Changes from f6d11a0 to c413d3c5

A model that wrote none of them read the differences. The restored checks were run, and had no further reader.

| Test | Change | Verdict |
|---|---|---|
| Every lab of `labtest.Start` | `standby_timeout` is 1 s, and `takeover_timeout` and `failover_timeout` 2 s, not 150, 400 and 300 ms | **Looser on purpose**: fewer false suspicions are exercised. The serial stage had the shipped values only in `decoybench` runs, which excuse a failed node's sessions. **Restored** by `TestPausedProxyAndFullHostAreReplacedWithShippedSettings`. `TestFlappingProxiesLoseNoSession` and the test of unresponsive hosts set the shipped values too |
| `TestKilledProxyLosesOnlyBusySessions` | `TestKilledProxyLosesNoneOf2000Sessions` | Stricter: no reset, and no think time |
| Three known issues of paused nodes | Tests that require a reply | Stricter |
| `TestOutdatedCheckpointIsNotResumed`, `TestFormerBackupResumesNoSession` | `TestReleasedStandbyResumesNoSession`, `TestNoEffectPrecedesItsCommit` | Had lost the comparison with the log and the close of each session in it. **Restored** |
| `TestFencedOwnerReleasesItsDecoysAndClosesItsLog` | Deleted with the capture nodes' fences | Nothing required a former owner to release its decoys. **Restored** in `TestPausedProxyIsTakenOverBeforeItsEviction` |
| Six tests of `capture/integration/fence_test.go`, `TestLastPositionsAreRefusedIfTheirScanFindsDamage`, `TestTakeoverClaimNeedsTheFence`, `TestProgressOfAReplayOutdatesTheCheckpoint` | Deleted with their mechanisms | One owner is now required by the model of `cluster/commit` and `TestPartitionedOwnerGetsNoConfirmationAndLearnsOfItsLoss`. Fences survived a power loss; votes do not, and `TestArbitersThatHaveLostTheirVotesConfirmNoFormerOwner` has that case |
| `TestCloseWaitsForTheLogUntilItsTimeout`, two tests of a stopping proxy | A close waits for the standby; a stopping proxy gives its sessions away | As strict for the new behavior: no closed session is resumed, and a FIN stays unacknowledged until then |
| `TestInterruptedMigrationLeavesOneOwner` | The successor refuses, is killed, and is slow, with 10 ms between exchanges, not 300 | Stricter on load and the kill. **Narrower**: no lab loses the reply to a claim. `TestOwnerDropsATransferredSessionOnlyOnceItsFlowIsRouted` is a unit test |
| `TestLargeCheckpointsDoNotStopTheOthers` | No lowered limit of a message | **Narrower**: that limit is gone, and no test reaches the new ones of 256 MiB and 1 GiB |
| `TestReturningProxyIsFenced`, `TestReadingClientsAreResetAfterRecovery` | Takeover is off; the standby restarts too | As strict: both keep their case without a successor. The tests of `standby_test.go` have the other |
| `TestPartialPartitionLeavesOneOwner`, `TestLateReportOfALossSparesReturnedSessions`, `TestMoveOutlastsAnOutageOfTheOnlySwitch` | Other events and failpoints order the steps | As strict. The first also requires replies during the cut |
| `keepBusy` | Sends a mail after 50 resets | As strict: Postfix would disconnect otherwise |
| Simulator: failover, competitors, votes | A primary may be replaced once its host has been silent for 300 ms | **Looser on purpose**, for that state alone. Hidden state or a shared slot still forbids it, and the mutant that replaces a slow primary remains |
| Simulator: a tenth of the schedules are surveys; closes of channels are not compared in order | New clients, two mutants, and other sequences from the same seeds | Stricter overall. No earlier client sent such a close, and the decoy checks that it follows its command |
| Checker: a void record | Counts as a copy of its repetition | **Looser on purpose**, and sound: size, checksum and time of appending must be equal. It had no test. **Added** `TestVoidRecordCountsAsACopyOnlyOfItsRepetition` |
| Four tests of benign prefixes | Six tests of contexts and budgets | `TestFrequentPrefixSurvivesUniqueCommands` had no successor. **Restored** as `TestFrequentContextSurvivesUniqueCommands`. The limit on a prefix's length is gone; `maximumDebt` bounds the effect |
| Tests of admission and of slow opens | Moved to `proxy/pressure` | The same four properties, and two more |
| `TestReplayRunsOnOneCPUUntilItsClaim` | `TestReplayCanUseEveryCPU` | Follows the new behavior |
| Two tests of unlogged tables | `TestSnapshotHasUnloggedRowsAfterAChangeOfTheConfiguration` | Stricter |
| `takeSnapshot` | Tries a torn snapshot three times | As strict: a host does the same, and a new test requires the detection |
| `TestEvictedVisitIsRefused`, `TestDatabaseThatARebootWouldEmptyIsNotRestored`, the known issues of times, blocked writes and `tty` | Other triggers, since the former ones are fixed | As strict; each former trigger has a test that requires the right result |
| `TestConfirmedChangeSurvivesAPowerLossOfTheOnlyOwner`, `TestModel` in `visit` | Also three owners; losses of power | Stricter |
| `TestRepeatablePublicKeyWorkWaitsForTheLimiter` | A restored copy answers, where a snapshot was refused | Stricter |
| `TestSwaksLogsInAndRelaysInsideTLS`, console tests, `TestBrokenBuildsFail`, and others with renamed fields | Follow new events, pages and receivers | As strict |
| `capture/reader`: a void record | Counts as a copy if its sequence number, time and type are equal | The payload is not compared, but a successor repeats its checkpoint's records. No test of the reader has this case |
| `TestKnownIssueOfATerminalThatCannotFollowIntoASlot` | Both terminals must write after the divergence; only an escalation closes one | Stricter: it names the closed terminal and the exact file |
| `testTakeoverPoints` | Drains the clean decoy, and tries each state once | Stricter: no repetition until a state is reached |
| `TestShortCommandsAreReplayedInBursts` | `TestTerminalLinesAreReplayedInBursts` | Follows the new behavior |

Changes of the measurement:

| Change | Verdict |
|---|---|
| The injected delays of `exec` channels that a full machine replays together overlap | Each reply is still late by its whole delay, and several injections on one command still add up. But a replay of eight pays their maximum, not their sum, and live channels still wait in turn. It can shorten handoffs, so comparisons with 8d213c5 must name it |
| A replayed line's text is held with its Enter key | The delay is unchanged, and nothing reaches the decoy earlier. The proxy writes both at once, so the wakeup that it saves was the stand-in's own |
| `key_replacement` in `field.yaml` has `chattr -R -ia` | The same steps, weights and escalations, on both builds. Without `-R` the emulator would answer, which would lower the load. The sequence in real logs has no `-R`, and is in `real.yaml` |

One run each at scale 0.06, on 8 cores of a machine at load averages of 30 to 120, compared the stand-in with and without the first two changes.
With them, `peak.yaml` reached 41 of 46 handoffs and `storm-no-think.yaml` 50 of 61; without them, 36 and 53. That is too noisy to give their share of the gain.

## Changes from c413d3c5 to fc94fe90

A model that wrote none of them read the differences. Added cases and mechanical edits are omitted. Its own changes were run, and had no further reader.

| Test | Change | Verdict |
|---|---|---|
| `TestFormerOwnerLeavesThePrimaryToItsSuccessor` | Renamed, before c413d3c5 | As strict: the body is the same |
| `TestRankingAgreesWithAScan` | Compares with an unbounded count, not with another path of the ranking. Also ranks sources, and compares stripes | Stricter |
| `TestIndustrialClients` | Four subtests of `TestEveryProtocolConforms` | As strict: the same clients, assertions and escalation rules. Their reads are now also voted on |
| `TestOverloadedProxyGivesItsSessionsAway` | The sessions that cannot move are in a TLS handshake | As strict: those with a CBC suite can now be saved, which `TestTLSContinuesFromSnapshots` requires |
| `TestEvictedVisitIsRefused` | Less memory for snapshots, a second large slot, and up to 40 visits, not 22 | Stricter on data, and **looser on purpose** on the visit that causes the reset. It took any log line with the source for a reset, so the second slot could have stayed resident. **Restored**: the line must be that of a reset |
| `TestRealServersKeepTheirWritesThroughCrashesOfTheirHost` | Adds a `MEMORY` table. A suspended slot counts like one with a recovery record | Stricter on data. **Looser** on a machine that is short of process ids: a departed visit then skips the recovery. The shell has a connection, so it never does. Not restored, since the test cannot prevent that shortage |
| `writeWholeSnapshot` | Nine attempts, not three | As strict on the result: the ninth stops all threads, as the third did, and a host repeats without a count. It no longer notices a snapshot that needs four to nine attempts, which is the new behavior's cost |
| `TestSnapshotInterruptsNoSystemCall` | Stops Perl by its name, not all threads | As strict: that is the program under test |
| `TestKnownIssueOfASnapshotThatShortensABlockedWrite` | `TestSnapshotShortensNoBlockedTransfer` | Requires the fix, for five system calls |
| `TestVisitsMatchTheirModel` | Two more visits in each round use PostgreSQL too. The shells keep their seeds, at another address | Stricter, except that a refused SQL write satisfied the demand for a refusal. **Restored**: a shell's write must be refused |
| `TestDrainMovesEverySession` | In one mode, the sessions move between different builds | Stricter |
| `startMovingCluster` | Unchanged, but the job of its cheap SSH client escalated at the first line | Both of its counting SSH clients were in a slot. Now only the escalated one has a job, and the other must be on an emulator |
| `TestTLSContinuesFromSnapshots`, `TestForgedRecordGetsAnAlert` | Each version and suite | Stricter |
| Tests of `session/determinism` | Moved to `protocol/adapters`. The unknown protocol is no longer Telnet | As strict |
| `TestFindService` | `TestFindServiceTakesTheInnermostRange` | Stricter: the same cases, and ranges |
| `TestErasedControllersRefuseARevokedOperatorBeforeTheFirstPoll` | Its steps are in a helper | As strict |
| Checker: `ifconfig` | Its counts of packets and bytes may differ in a replay | **Looser on purpose**, for those numbers alone. A test requires that another MTU still differs |

The same reader searched the tests since a676a77c for races. `TestLoginsAroundTheKillOfAProxy` would lose a session if its standby stalled for `standby_timeout`, which is now a minute there. That failure was not observed.

## Changes from fc94fe90 to bde83ef8

Another model read these, and wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `checkRepair` in the visit model | The next disk loss also waits for two copies of each proposed blob | Stricter on repair, which now has to make those copies. It postpones that fault, so `pendingblob_test.go` has the case |
| `TestProxyBehindTheSwitchesTakesNoFlows` | The proxy gets no 10 s of lag | Stricter. `TestVersionIsRequiredAfterTheLagTimeout` has that time, at the switch |

## Changes from 90357fc8 to 4bf56c1b

A model that wrote none of them read these. Added cases and mechanical edits are omitted. No existing workload, seed or scoring rule changed.

| Test | Change | Verdict |
|---|---|---|
| `TestHandoffDeliversNothingBeforeCommitIsDurable`, and the order of effects in other tests of handoffs, failovers and votes | `TestReplyToATriggerSharesTheSyncOfItsCommit`: the machine delivers at once, and the proxy's write barrier holds the bytes | As strict on the promise, one layer lower: `TestOutputWaitsForTheCommitOfAHandoff` stops a capture node and requires silence. The former primary still closes only after the commit is durable |
| Mutant "delivery before the commit is durable" | Removes the barrier of the simulator's proxy, not a line of the product | **Weaker**: it shows that the invariant can fail, but no longer mutates the product. The test above covers the real barrier, and failed when that was removed |
| `TestVoteIsRepeatedIfWinnerFailsBeforeDelivery` | A full send window holds the reply, not the commit | As strict: the same state by its remaining cause |
| `promotionCrashPoints` | "old primary closed" is now "reply released", with the same pattern. "commit appended" accepts any next effect | The same five crashes. A reply can now precede the close, so no point is certain to fall after the old primary's close |
| `TestKnownIssuesOfDatabasesBesideAShell` | `TestLocalClientsNeedThePersonasPasswords`, `TestSystemctlControlsTheDatabases`, `TestDiskUseOmitsTheStartOfADatabase`, `TestLoginsAndSnapshotsNeedNoClientOfTheSlot` | Each of its four cases now requires the right result |
| `TestKnownIssueOfAChangeTimeThatIsTheSlots` | Uses `du`; its former steps are `TestReplayedFileShowsItsOriginalChangeTime` | Stricter: Perl must show an offset of 0, also without root |
| `startCluster` of the controller's tests | Its controllers serve users as with `--trust-disk` | As strict for those tests, which start few nodes. `TestControllersRefuseUsersUntilMostNodesHaveRegistered` and the labs use the default |
| `TestSessionsThatLingerSpendTheBudgetOfAnEscalation` | A new context loses its timeout after 30 s of cost, not 4 s | Follows the new behavior |
| `TestSharedFilesAreUnchangedByAnotherSlot` | Expects the new last line of `pg_ident.conf` | As strict: an appended line still fails it |
| `TestModel` in `visit` | Also prepared ballots, dirty slots, and moves during a handoff; so other sequences from the same seeds | Stricter |
| `TestRootOnlySysShowsWhatAnUnprivilegedUserOfTheHostSees` (new) | Later lost `bus/platform` and the list of modules | Looser on purpose: the host can load a module between the two listings |

## The other deleted tests of 8d213c5

The same reader compared these 64 with today's tests. "Replaced" means that the successor is as strict. "Deleted" means that the mechanism is gone,
and names the tests of its promise. The restored tests passed 30 runs, and had no further reader.

| Tests of 8d213c5 | Verdict | Today |
|---|---|---|
| `TestBridgeForwardsNoFrameOfADecoy`, `TestRenamedInterfaceStaysContained`, `TestMachineIsUnreachableWithoutTheTables`, `TestKnownIssueOfABridgedInterfaceWithoutTables` | Replaced | `TestNoChangeOpensARouteWhileTheAgentIsStopped` has each change without any table, sends all probes, and observes the machine and the target. `TestInterfaceThatHasNotBeenMovedIsContained` has the bridge with tables, and the control. `TestNoPacketPassesWhileTheRulesAreDeleted` repeats the flush |
| `TestFenceFindsEveryDurableRecordAndSparesOtherSessions`, `TestFenceSurvivesPowerLoss`, `TestFenceSurvivesTheReplacementOfEveryDisk` | Deleted with the capture nodes' fences | One owner: `TestArbitersThatHaveLostTheirVotesConfirmNoFormerOwner`, `TestProxyThatResumesDuringATakeoverForwardsNoInput`, `TestPartialPartitionLeavesOneOwner`. A whole log: `TestSuccessorRepliesAfterEarlierRecordsHaveTwoCopies` |
| `TestSessionContinuesAfterARestartBesideAStoppedNode` | **Was lost** | Restored unchanged |
| `TestAddedNodeDoesNotStallASessionThatIsYoungerThanTwoDisks` | **Was lost** | Restored as `TestSessionsContinueOnAnErasedAndAnAddedNodeBesideAStoppedOne`, in which the older session must not stall either |
| `TestFormerOwnerLeavesThePrimaryToItsBackup` | Replaced | `TestFormerOwnerLeavesThePrimaryToItsSuccessor` |
| `TestStoppingProxyKeepsTheCheckpointsOfSilencedSessions`, `TestStoppingProxyWithoutTheLogRemovesItsCheckpoints` | Replaced | `TestStoppingProxyGivesItsSessionsAway`, `TestStoppingProxyClosesTheSessionsThatItsStandbyRefuses` |
| `TestCopiesOfTwoOwnersUseDifferentSlots`, `TestClosedSessionReplacesASlotThatItsAgentNeverConfirms`, `TestDrainWaitsForWritesThatHaveNoSlot` | Replaced | `TestIrreproducibleSessionKeepsItsWritesAcrossAMove`, `TestWriteSurvivesAnAgentThatFailsDuringItsSessionsClose`, `TestDrainedProxyIsNotNeededForWritesThatHaveNoSlot` |
| `TestCopyHasTheSessionsStateOrFails`, `TestCopyIgnoresTheStatusOfACommandWhoseOutputWasClosed`, `TestFinalCopyEndsAtAMissedPrompt`, `TestPinnedTranscriptIsNeverCopied`, `TestStalledCommandBesideATerminalDoesNotEndTheCopies`, `TestChangesAreRetainedAfterAttackerLeaves`, `TestLostRetainedFollowerIsReplaced` | Deleted with copies and retained followers | `TestWriteIsAppendedBeforeItsReplyAndTakesNoSlot`, `TestSlotIsPromotedOnlyAfterItHasAppliedTheLog`, `TestVisitsMatchTheirModel` |
| `TestCopyInterruptsABlockedCommandAfterTheOriginalDelay`, `TestKnownIssueOfAnInterruptThatIsReplayedEarly`, `TestKnownIssueOfAnInterruptAfterSlowProgramsBetweenSleeps` | Replaced | `TestInterruptWaitsForTheLastSleepOfASlowSlot`, `TestInterruptedCommandsKeepExactlyTheirWrites` |
| `TestCommandThatOutlivesItsConnectionGetsASlot`, `TestFollowerGetsTheHalfCloseAndOutlastsTheCloseTimeout` | Deleted with retained followers | `TestCommandThatOutlivesItsConnectionHasItsWritesStored`, `TestSessionThatLeavesAJobIsHandedOffAtItsClose`, `TestHangUpLetsACommandFinish` |
| `TestCheckpointThatPrecedesTheRetentionConfirmsNoFurtherWrite`, `TestSessionWithoutTranscriptConfirmsNoFurtherWrite` | Replaced | `TestSessionWithoutTranscriptStoresItsWrites` requires the write, where they accepted a close |
| `TestNoWriteIsConfirmedBesideAnUnrepeatableRefusal`, `TestUnrepeatableRefusalClosesNoSessionThatLacksNoSlot`, `TestWithheldRefusalWaitsForATargetThatMakesProgress` | Deleted with withheld refusals | `TestWriteIsConfirmedBesideAnUnrepeatableRefusal`, `TestUnsupportedInputWaitsForSlowFollower` |
| `TestWriteIsConfirmedOnlyAfterItsRecord`, `TestWritesThatADecoyCannotReportAreSaved` | Replaced, **with a gap** | `TestWriteIsAppendedBeforeItsReplyAndTakesNoSlot`, `TestWriteOfAThirdPartyIsConfirmedOnlyAfterItsPin`. The machine's tests lack a command that is refused after its channel has closed |
| `TestSessionThatPassesTheTokenOnDoesNotAskForIt` | Deleted with the handoff that preceded a token's transfer | `TestCommandWaitsForTheTokenAndTheMissingDeltas` requests the token only for a command |
| `TestOpenInSlotStopsWaitingForAnObsoleteSlot` | Replaced, **with a gap** | `TestLoginStopsWaitingForAnObsoleteSlot` has the decision, but not the end of the pool's open |
| `TestGenericWritesReachASlotWhenTheVisitReturns` | Replaced | `TestGenericWritesReachASlotWhenTheVisitEscalates`, with the same 4,096 scanners |
| `TestNoTimeIsStoredWithoutASlotForARealServer` | Replaced | `TestStoredTimeSurvivesAHandoffToARealServer` |
| `TestDiscardCoversOnlyTheOverlapOfItsSlot`, `TestDiscardOfARefusedCommandKeepsOtherCommands`, `TestDiscardOverlapExcludesRepeatedInputs`, `TestFollowersRunOfARefusedCommandIsDiscarded`, `TestLosingCompetitorIsDiscarded`, `TestEarlierFileReportThatArrivesLaterCausesARetraction` | Deleted with discards | `TestReportsAppearOnceAndOnlyAfterTheirLegIsPromoted`, `TestCompetitorIsPromotedInsteadOfSuspectFollower` |
| `TestDiscardKeepsWhatOnlyTheLoserReports` | **Reversed on purpose** | `TestReportsAppearOnceAndOnlyAfterTheirLegIsPromoted` requires that no report of a loser shows |
| `TestEachVersionThatTwoCompetitorsWriteIsInTheFeedOnce`, `TestFileOfTwoMachinesIsInTheFeedOnce`, `TestLosersReportStandsForNoWriteAfterTheCompetition`, `TestVersionThatTheWinnerWritesAgainFollowsADuplicate` | Replaced | `TestLosersReportHidesNoWriteOfTheWinner`, `TestFileOfAnEmulatorIsNotShownAgainForItsReplay` |
| `TestFilesAreRecordedWithTheirCommands`, `TestKnownIssueOfTheEgressOfAReplayedBackgroundJob` | Replaced | `TestReportsNameTheInputThatStartedTheirAncestor`, `TestEgressNamesTheLegOfItsSlot` |
| `TestHistoryOutlivesItsLoginRecordWithinTheSizeLimit`, `TestKnownIssueOfARecallFromARemovedHistoryFile` | Deleted: the history is a file of the visit | `TestEmulatorSavesTheHistoryThatBashSaves`, `TestRecallFollowsTheHistoryFile` |
| `TestSavedLineIsNoCommandIfBashHasReadANewerFile`, `TestKnownIssueOfARecallThatIsSubmittedBeforeItsHandoff`, `TestKnownIssueOfARecallWithOtherHistorySettings` | Replaced | `TestRecalledLineIsReadFromItsEcho`, `TestLogHasTheLineThatASlotRan` |
| `TestKnownIssueOfAHandoffAfterATabThatIsTypedAhead`, `TestKnownIssueOfConstantsInAVolatileReply`, `TestKnownIssueOfPipesInMessagesThatExceedTheMemoryLimit`, `TestKnownIssueOfSocketCountersThatIncludeOtherSlots` | Replaced by tests of the fixes | `TestHandoffFollowsEditingKeysThatWereTypedAhead`, `TestOnlyTheGaugesOfAVolatileReplyMayChange`, `TestCgroupBoundsPipesInMessages`, `TestRootOnlySocketCountersExcludeOtherSlots`. The last two need root, and the third a delegated cgroup |
| `TestRepeatedPrefixBecomesBenign` | **Was partly lost**: nothing required that a context is separate by protocol and by order | Restored as `TestBenignContextAppliesOnlyToItsProtocolAndItsPredecessor`, which fails if the hash omits the protocol |
| `TestEscalationAppliesToItsOwnPrefixes`, `TestLongPrefixIsNeverBenign` | Deleted with prefixes | `TestSessionsThatLingerSpendTheBudgetOfAnEscalation`, `TestReplayWaitsForTheContextThatATriggerMayFollow` |
| `TestOverloadNeedsManySlowOpensAndEndsByItself` | Replaced | `TestLevelNeedsManySlowSamplesAndFallsByItself` |

## Coverage that was restored after 5e986ed4

A shell's slot now always counts as written, and its first archive comes a second after the departure. Second readers found that five tests had lost cases with those changes.
A model that wrote none of the changes restored them as follows, and kept the Modbus cases. Each passed three runs, and had no further reader.

| Test | What it had lost | Restored | Not restored |
|---|---|---|---|
| `TestMovedSessionWaitsForItsVisitsOwners` | The shell | An SSH case, whose output also waits for its dirty mark. The Modbus case must leave no mark | |
| `TestFailoverDoesNotSplitAVisitThatStartedOver` | The shell | `TestLoginDuringTheFailoverOfAShellSharesItsNewSlot`: the second login waits, and the first connection reads its file | The close of the first shell, since its visit no longer starts over |
| `TestVisitsSurviveTheirOwnersAndProxies`, last step | The shell that had only read in its slot | That visit is refused like those that wrote, and one that stayed on an emulator is served | That it starts over, which only a controller's visit does now |
| `TestSlotIsArchivedAtTheEndOfItsFirstConnection` | Deleted with the early job | `TestArchiveHasAJobsWriteThatFollowsTheDeparture`: the same job's write survives the host, and so does a later connection's | An archive without an agent's job, and the refusal after a later connection. `TestKnownIssueOfABusyVisitThatEndsWithItsHost` has the refusal of a dirty visit |
| `TestArchiveReplacesTheLogUnlessACommandIntervenes` | The slot's creator as the writer | A case with the same conflicts, in which the log stays beside the creator's archive, and the archive after its departure frees it | That the first archive frees the log, which a failover may still need |

## Restored coverage, and slow machines

These had no second reader when they were written. "Mutation" names a change of the product with which the test failed.

| Gap | Test | Mutation |
|---|---|---|
| The reader's void record | `TestVoidRecordIsACopyOnlyOfItsRepetition`. The reader still compares the time and type, not the payload | Neither is compared |
| The end of the pool's open for an obsolete slot | `TestOpenInSlotWaitsForASilentSlotUntilItIsCanceled` | A cancellation counts as an unreachable slot |
| The checkpoint's size limits, at the standby | `TestOversizedFrameIsRefusedBeforeItsBody`, `TestOversizedPayloadIsRefusedAtItsFirstChunk`, `TestDifferenceStopsGrowingAtTheLimitOfAState` | Each limit is removed |
| A silent slot whose connection leaves | A case of `TestLoginWaitsForASilentSlotByWhatASwitchWouldLose` | The slot counts as used for good |
| A refusal after its channel's close | `TestCommandThatIsRefusedAfterItsChannelHasClosedRunsInASlot` | None tried |
| The lost reply to a claim | `TestMoveOutlastsTheLossOfTheReplyToItsClaim` | None tried |
| A stop beside a drained standby, without the log | A case of `TestStoppingProxyLeavesItsSessionsToADrainedStandby` | None tried |
| `FuzzFraming` joined any continuation | Only LF or NUL after CR may continue a submitted request | None tried |

Not restored: the mutant of the product's write barrier, a crash point that certainly follows the old primary's close, a seeded handoff after overlapping sleeps,
and the bound of 1 s for a copy in the model of `slotarchive`.

| Test | Change | Reason |
|---|---|---|
| The harnesses of the shell emulator, `protocoltest`, `sqltest` and MySQL's driver; `compareClients`; `TestChangeOfAnyKeyKeepsSessionsAndVisits` | Deadlines of 1, 2 and 5 minutes are `testenv.HangTimeout`, 10 minutes | They bound a whole test's work, and no assertion uses them |
| `TestUploadsBeyondTheMemoryLimitKeepSizeAndDigest` | Virtual time | The emulator refuses a command after 2 s of wall time |
| `endSession` in `node/proxy` | Also accepts "decoy closed", unless the session had ended before the attacker's close | See [CI](ci.md#tests-that-failed-under-load) |
| `TestSnapshotDoesNotProlongARunningStatement` | First writes over 1 MiB | An idle slot whose records are short needs no snapshot any more |
| `TestMovedSessionContinuesWhenItsWindowOpens`, `TestLastReplySurvivesItsProxy` | Their Telnet client drops a NUL after a CR | One run had one byte too many, which it did not print. The encoder sends that NUL, as telnetd does, if an output ends between CR and LF |
