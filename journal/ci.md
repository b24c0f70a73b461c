# CI in ten minutes

All figures are from one virtual machine with 32 cores and 125 GiB, which other work loaded with 10 to 20 busy cores.

## The problem

At 8d213c5, CI took 920 to 1,479 s and had refused two of five submissions. A run with `go test -json` showed why it was slow.

| Finding | Evidence |
|---|---|
| A lab needs about one core | `test/visits`: 1,345 s of CPU time in 251 s with five labs |
| `-p 4 -parallel 4` gave 16 labs only at the start | Each package's tail ran four labs, and the stages ran in series |
| A lab that subtests share sat idle | `TestEvidence` took 285 s for under 60 s of work: its parallel subtests queued behind every other test for `-parallel` |
| The race detector spent its time in the kernel | `capture/integration`: 305 s of user time and 448 s of system time |
| Learning and compiling mattered less than expected | A persona takes 6 s with SSH and 1 s with SMTP; a patched build takes about 10 s |

## Changes, and what each gains

| Change | Before | After |
|---|---|---|
| One semaphore of file locks, two cores for a lab, with `-parallel` out of the way | `TestEvidence` 285 s | 59 s |
| The longest tests first, and the stages at once | In series | The emulated guests are the critical path |
| `GORACE=clear_shadow_mmap_threshold` | `capture/integration` 156 s, 753 s of CPU time | 38 s, 153 s |
| The index's tests in parallel, with the race detector | 172 s | 49 s |
| Failpoints, and all defects in one executable | 22 patched builds in `test/faults` and `test/checker` | 4 |
| Failpoints and a shared persona | `TestMoveOutlastsAnOutageOfTheOnlySwitch` 27 s, `TestInterruptedMigrationLeavesOneOwner` 17 s | 17 s, 8 s |
| `-trimpath` everywhere | Tests and `make build` compiled each package separately, in each checkout | One cache |

The race detector clears the shadow of an allocation over 64 KiB by mapping it again, and then takes a fault for each page.
The capture packages allocate such buffers constantly, since the detector also empties `sync.Pool`. With `memset` instead,
`capture/integration` fits in the race run, so the planned virtual time and in-memory network were not built.

## Whole runs

| Commit | Load average, with other work | Wall time | CPU time | Result |
|---|---|---|---|---|
| Before the redesign of visits | 100 to 135 | 596 s | 7,750 s | Three tests and the linters failed |
| 3d18f868 | up to 145 | 825 s | 10,545 s | Several tests of the redesign failed |
| 81a97bd4 | 150 to 270 | 1,688 s | Not measured | The linters and eight tests failed: see below |
| fe22463 | 100 to 170 | 698 s | Not measured | Three tests failed: see below |
| d894f15 | No other load | 525 s | Not measured | Two tests failed: [follow-1](bugs/follow-1.md) and [guest-start](bugs/guest-start.md) |

All ended without `test-timing`, which a failure skips. Its six tests passed on their own, in 93 s. Together that just exceeds ten minutes.
The longest sequences were `test/vm` (263 s under light load, 493 and 604 s in these runs) and `decoy/full`.

## Options that lost

- **Larger `-p` and `-parallel` alone.** They multiply, know nothing of other stages or checkouts, and keep the idle labs.
- **A runner with one process for each test.** It could order everything, but would replace `go test` and its output.
- **All permits for a test with shipped timeouts.** It would drain the machine for as long as the longest running test. A last stage costs less.
- **`go.etcd.io/gofail`.** It rewrites the source tree, and is controlled over HTTP, which the nodes' namespaces hide. Files beside the executable also work through `decoybench`.
- **Defects as failpoints in the product.** They would put wrong code in its source.
- **`nice -n -10` for the lab that learns from a guest.** It took 229 and 376 s, against 325 s without; the load decided.
- **Shorter timeouts in the slowest tests.** Most are fault tests, whose timing must stay, and none but the guests is on the critical path.

A semaphore inside `go test` can deadlock: waiting tests fill `-parallel`, and an admitted test cannot run its subtests.
Exactly then the admitted test is idle, so a waiter borrows its cores (`borrowIdleReservation`).

## Failures on the way

| Failure | Cause | Remedy |
|---|---|---|
| The race run named missing packages | The package move | The list |
| Every sandbox test, in one manual run | `go test` had cgo on, and no `embedguest` tag | `docs/testing.md` has the command |
| 12 tests of `capture/integration` with the race detector | 32 at once, and the page faults above | The threshold, and the Makefile's `-parallel` |
| `TestObjectsThatALifecycleRuleDeletedDuringDowntimeHaveExpired` | It looked flaky, but failed 60 of 60 runs: its bucket answered 404 for listed objects, which had just become an outage | It deletes the objects, and fails 30 of 30 runs without the code that it tests |
| `TestRootlessMachinePassesTheSameTests` | Twice, it repeated new tests that need root | Each such test calls `requireHostRoot` and leaves the repetition itself |
| `TestSnapshotFreezesProgramsUnnoticed`, 5 of 12 runs | A race in the product: `RunFrozen` returned before its tracer thread had exited. The next call took the traced programs for frozen, and they resumed during its snapshot | It waits for that exit; 12 of 12 completed runs pass |
| `TestEventsSurviveTheCrashOfAnAgentThatCannotLog` | A race in the product: a slot's first scan reported a file that was still open | Fixed in the product |
| `TestStateCheckWaitsForASilentWrite` | A race in the product: a barrier missed [a pty's pending input](shell-deltas.md) | Fixed in the product |
| `TestReturningSourceWith400Connections`, `TestRootOnlyLoginRulesAreThoseOfTheImage` | The probe of the image's sshd timed out | Fixed in the product |
| `TestReplacedPasswordIsRejectedAcrossAHostCrash` | The probe's new certificate was refused if a script had replaced `perl` | Fixed in the product |
| `TestPersonaOfAnEarlierSlotImageMatchesTheSandbox` | `systemctl` had grown, and earlier personas kept its former size | Fixed in the product |
| `TestBuildThatRollsStateBackFails` | The killed host had no session. In other runs, idle archives left only two violations | Both hosts are killed, and the defect also prevents those archives: 13 violations in each of two runs |
| `TestOpenSSHClients/verbose_login` | sshd itself sends `eow@openssh.com` only if the program exits before the client's EOF | The program is `cat` |
| `TestVisitsSurviveTheirOwnersAndProxies` | With archives, a refusal takes 50 s. Twelve in series outlasted `return_ttl` | They are concurrent: 72 s instead of 647 s |
| `TestChangeOfAnyKeyKeepsSessionsAndVisits`, `TestOpenSSHClients/exit_status`, `TestSMTPClients/real` | Their limits of 5, 2 and 15 minutes expired at a load average of 200. With less load they take 48, 63 and 93 s. Why learning from Postfix was ten times slower was not traced | None |

## Stages in series

CI refused f6d11a0, which had passed once after five failed runs. It ran 16 labs, the unit tests, the race run and the linters at once.
The simulator took every core too, and its mutants were compiled without `-trimpath`, and so without the other builds' cache.
`internal/visit` took 145 s with the race detector.

Now whatever has no timeouts runs first: the linters, the compiler and the simulator. The unit tests follow, and then the labs alone.
Beyond a quarter of the cores, a lab is admitted only after 400 ms in which 35% of the machine was idle, so a slower machine runs fewer.
That quarter keeps foreign load from stopping the run. Idle time was preferred to `/proc/pressure/cpu`, which ignores the process's cpuset.
This gives up the overlap of the stages, and with it the ten minutes. A whole run has not been timed.

Starving a lab on two cores did not reproduce the failed takeover in eight runs. Stopping a random node for up to 0.8 s at a time did.

| Failure | Cause | Remedy |
|---|---|---|
| `TestClosedSessionIsNotResumed` | The test waited for `taken_count=`. A proxy that starts after its switch's first probes logs that in the report of a loss | It waits for the takeover's message, as do two tests with the same flaw |
| `TestLongTranscriptIsHandedOffAfterATakeover` | [replay-checkpoint](bugs/replay-checkpoint.md) | Fixed in the product |
| The same, 1 of 20 runs with pauses | The owner's gauge counts what it has sent, and the paused backup had not read it | The test also waits for the backup's `checkpoints_held`: 24 of 24 runs with pauses of the backup pass |
| `TestGuests` | [guest-start](bugs/guest-start.md) | Fixed in the product |
| `TestInterruptedMigrationLeavesOneOwner` | Only every eighth epoch delayed the adoption. Attempts fail while the successor has the socket of a delayed claim, so their number varies | Every adoption is delayed |

## Rare failures

CI refused a676a77 after two green runs.

| Failure | Cause | Remedy |
|---|---|---|
| `TestSlotAttemptsAreShownWithTheirSession` | Two DNS clients got one ephemeral port, and [the resolver's socket](sinkhole.md) stayed listed | Fixed in the product |
| `TestBackpressureOnAChannelBlocksNoOther/unread_download_on_an_emulator` | A command that arrived after an SFTP download had blocked escalated. The read counted as a write, because the exchange's copy of it has no data | The transcript decides. The test now sends commands after the block |
| `TestReplacedPasswordIsRejectedAcrossAHostCrash` | A login to a slot that had a lease at its host's crash was refused unless the host listed it again within 2 s | It waits for the restart, as that of a departed visit does |
| `TestReturningSourceWith400Connections`, at a load average of 120 | All logins proposed one change at once, and preempted each other for 45 s: the longest delay after a conflict was 256 ms. In virtual time, 200 members on 50 ms links did not agree in 20 s with a limit of 256 ms or 4 s, and took 5 to 10 s with 16 or 66 s | The limit is 33 s. A member stops waiting once another has made its change |
| `TestProxyDeathWithSpeculativeFollower` | Its sessions have no think time, so a new rule reserved each one's follower at login, and none was opened after an input. The first guess, a rule for busy full machines, was wrong | Both rules are [reverted](steady-state.md) |
| `TestModel`, seed 44 | A loss of confirmed data. Repairs copied only the blobs that a record named. If both holders lost their disks in turn while the author waited for a majority, it then committed and confirmed a blob without a copy, and earlier deltas in it were lost too | Repairs also copy [pending blobs](visit-log.md#pending-blobs) |
| `TestModel` with more faults, 1 of 13,669 seeds | An unnoticed loss. A member that had left with a pending change missed the addition of two agents. When the first one then lost its disk, the member took it for a new deployment, and its empty state replaced the visit | A member follows the inventory until it is done |

## Changed tests

| Test | Change |
|---|---|
| `TestFormerOwnerLeavesThePrimaryToItsBackup` | The backup stops until the former owner has dropped its sessions, instead of sleeping for 1 s |
| `TestProxyThatResumesDuringATakeoverForwardsNoInput` | The 1 s in which the former owner may misbehave starts when it has resumed, not before |
| `TestMoveOutlastsAnOutageOfTheOnlySwitch` | The successor stops before its claim until the switch is dead, instead of sleeping for 1.5 s |
| `TestInterruptedMigrationLeavesOneOwner` | The same faults for the first 256 epochs. It also requires that the last fault is reached |
| Other patches in `test/faults`, and the checker's defects | The same values and code, behind failpoints |
| The scripts of journal-7, journal-9 and journal-18 | `test/faults/knownissues_test.go`, with one attempt instead of three. journal-9 uses SMTP instead of SSH. Both stalls also require the reply after the pause, and without its pause the test of journal-18 fails |
| The scripts of journal-32, 33, 63 and 71 | `test/e2e/knownissues_test.go`. journal-63 disables followers instead of pausing the host. |
| `TestProgressOfAReplayOutdatesTheCheckpoint` | It reads the flag that now belongs to the replay alone |
| `TIMING_TESTS` in the Makefile | Unchanged, but they run last |

## Rules in detail

`labtest.Build` and `labtest.Start` wait until two cores are not reserved by any other test process of the user, and fail
if the temporary directory has less than 2 GiB free. Another heavy test calls `testenv.ReserveCores` itself.
Tests that `-run` selects are admitted first, and then the longest, according to `internal/base/testenv/durations.txt`.
Once a quarter of the cores is reserved, the latter also wait until 35% of the machine is idle.

`labtest.Start` raises `standby_timeout` to 1 s, and `takeover_timeout` and `failover_timeout` to 2 s, unless the test sets them
or its name has `WithShippedSettings`, which also puts it in `test-timing`.

| In `bin/test` | Content |
|---|---|
| `logs` | The logs of each lab whose test failed |
| `durations.txt` | Seconds of each admitted test. The figures of `go test` include the wait |
| `decoysplice*`, `decoybench` | The executables, which all packages share |
| `personas` | One for each executable, slot image and set of protocols. A lab with attached hosts or guests learns its own |

To update the order, run `make test-lab`, and then:

```sh
sort -rn bin/test/durations.txt | awk '$1 >= 25' > internal/base/testenv/durations.txt
```

The deliberate defects that prove the checker stay out of the source of the product: `test/checker/defectbuild_test.go` inserts all of them into one executable.

## Failures before the release

| Commit | Failure | Cause |
|---|---|---|
| bfac338a, at load averages of 100 to 240 | `TestBusySessionsDoNotStallAnother`, with the race detector | Its harness allows 60 s for work on one starved core. It takes 8 s otherwise, with either scheduler. Not changed |
| e4d91d46 | The linter `unparam` | A test's helper had a constant parameter. Fixed |

## Tests that failed under load

The machine had 32 cores and a load average of 135 to 410 from other work.

| Test | Runs | Cause | Remedy |
|---|---|---|---|
| `TestBusySessionsDoNotStallAnother`, race detector | Failed 2 of 3 | 100 sessions finish their scripts on one processor, within their clients' deadline of a minute. Its own measure, CPU time, was a fifth of the limit | `testenv.HangTimeout`; then passed 4 of 4, in 75 to 273 s |
| MySQL's `TestExchanges`, race detector | Passed 3 of 3 | Its case with compression took 39 s and more, of its connections' minute | The same |
| `TestOpenSSHClients`, `TestChangeOfAnyKeyKeepsSessionsAndVisits` | Not reproduced | By reading, one deadline covers 200 commands, or all changes | The same |
| `TestUploadsBeyondTheMemoryLimitKeepSizeAndDigest`, race detector | Passed 3 of 3 | By reading, `runTimeLimit` | Virtual time |
| `TestErasedControllersRestoreTheNewestCachedSettings`, race detector | Passed 20 of 20, in 9 to 37 s | Not found. Each start of an etcd member took 2 to 6 s | None |
| `TestAcceptanceOutlastsItsNodes` | Failed 1 of 20 | [A bug of the product](bugs/acceptance-on-one-node.md) | Fixed in the product |
| `TestHoldTimeoutsShowALackOfFullMachines` | Failed once; every session with a delay of 50 ms in the harness's `Write` | The attacker closed before that call had returned. The decoy's answer to the half-close then gave the reason | `endSession` accepts both reasons |
| `TestSnapshotShortensNoBlockedTransfer` | Failed once | `freezeTimeout`, 2 s of wall time, also counts a thread's wait for a processor | None |
| `TestRecordsOfABusyDatabaseHaveEachCommittedRow` | Failed once | By reading, `waitForStops` takes any uninterruptible sleep for a `vfork` once the freeze has lasted 100 ms. A thread that waits for the disk then wakes, in each of 12 attempts | None. To try: check the thread's system call |
| `TestSMTPClients`, `TestGuests`, the header check's IPv6 case | Not run | | None |

With twelve copies on two saturated cores, 14 of 288 runs of the tests of an acceptance exceeded the capture transport's 3 s for a handshake, or failed at a closed connection.

## The shipped timeouts

`-shipped-timeouts` keeps the shipped standby, takeover and failover timeouts in every lab. With it, all of `test/faults`, except the three tests with 2,000 sessions, passed once
at a load average of 135 to 340, in 881 s with two labs.
`test-timing` repeats only seven, those in which a paused or cut-off node lets a timeout decide. They passed ten runs in a row under that load. Repeating all would double the exposure to rare failures.

## The record of clients

`tools/promises` is the recorder of the fault checks. Its run in CI must not depend on the machine's speed, so:

- Each listed fault is applied once, not as many as fit into a duration.
- Stalls, closes, resource errors and slow recoveries are printed, not judged. At these loads, some runs had logins of 10 to 34 s.
- A visit counts as lost only if its last read still fails after 90 s.
- A power loss waits until each thread has stopped. Otherwise a sync that the shutdown interrupts might be confirmed.
- The self-test injects its errors into a fixed history, since a short run need not have the operations that they alter.

It passed ten runs in a row, one of them on two cores, in 123 to 393 s. Before the replication of slots' writes, a run with three faults lost 11 of 59 visits.
