# The independent check of the promises

Hardware, unless stated otherwise: one 32-core AMD EPYC VM, shared with other jobs at load averages of 14 to 295.
Counts of violations do not depend on that. Delays and handoff rates do.

## Violations under overload

Runs that were short of CPU reported violations. `taskset` on one or two cores reproduced them: 25 in 60 s of
`peak.yaml` at scale 0.04.

### The checker guessed the promoted leg

The log named a decoy, and one decoy can serve a session several times. The checker took the first leg that
answered the next command, or else the last. Under overload, heartbeats expire and a session fails over up to four
times within one exchange. An intermediate primary never answers, so the checker took a later, empty leg.

Accepting any leg that matches would have been weaker. Instead the commit record and the journal now carry the leg's
number, and `TestLegsOfOneDecoyAreDistinct` requires a violation if only another leg matches. On the evidence of 12 runs:

| Finding | Old rule | Leg numbers |
|---|---|---|
| Promoted without a matching replay | 57 | 0 |
| A reply differs from the owner's, or is not the owner's | 48 | 0 |
| A reply after the deadline was not the primary's | 3 | 0 |

### A stalled proxy returned giveaways

This one was the product's. When a proxy resumed after a vote's deadline, the timer raced with the goroutines that
read the voters' replies, although those had been in the socket all along. A deadline that is over 2 ms late is now
extended once, by 10 ms.

The test was `votes.yaml` (SMTP, unpaced, one proxy) with 58 pauses of 200 ms, scored without the exemption for
faulted sessions. Three alternating runs of about 8,500 votes each:

| | Avoidable giveaways | Late replies |
|---|---|---|
| Before | 5, 4, 17 | 2, 11, 20 |
| After | 0, 2, 0 | 0, 3, 0 |

The cost is that a straggler which finishes during the stall can win. That was possible before, and it happened once
in these runs. Refusing every reply that is read after the deadline would prevent it, but would send the giveaway
after every stall.

### The vote rule assumed prompt delivery

A journal shows when a reply left the decoy. The checker assumed that it reached the proxy within 20 ms, while in the
same runs commands took hundreds of milliseconds in the other direction. The promise concerns replies that *arrive* in time.

| Option | Outcome |
|---|---|
| A wider margin | Rejected: weaker on every run |
| Believe the ballots in the proxy's vote record | Rejected: a proxy that ignores a reply would call it late |
| Measure the premise | Chosen |

A doubtful vote is now undecided if the client waited for the whole deadline and some command through that proxy took
over 20 ms to reach an idle decoy meanwhile. Its giveaway remains a flag. **Under congestion this is weaker than before**:
2 of 67, 16 of 1,447 and 10 of 1,529 votes were undecided on two cores. Otherwise it is stricter, because a proxy that
falls back early gets no margin at all.

## Review of three test changes

- **Late replies in a vote.** The checker had stopped reporting a late reply that was chosen over a prompt clean one. That
  was weaker: a build that always waits for its primary would pass. Votes are now decided by their deadline, and the rule is back.
- **No speculative followers in `test/faults`.** Their number depends on load, so the exact count of leases needed
  this. But it was the default of the whole suite, and no test killed a proxy that held a speculative lease.
  `TestProxyDeathWithSpeculativeFollower` adds eight such crash points. It passed at once.
- **Temporary names in `checker/compare.go`.** Only pairs that were already learned are substituted, and `?` is accepted
  only from `w` and `uptime`. A stored `date +%s` becomes such a pair. Nothing of consequence was weakened.

## Random faults

Each run had 120 faults in 240 s, at scale 0.02 with three proxies. The last two were paced, and `votes.yaml` ran at scale 0.3.

| Workload, `--fault-seed` | Logged exchanges | Handoffs | Votes | Violations | Acknowledged bytes lost | Records with one copy at the end |
|---|---|---|---|---|---|---|
| `faults.yaml`, 1 | 23,268 | 277 | 528 | 2, then 0 | 0 | 0 |
| `faults.yaml`, 2 | 22,995 | 246 | 509 | 0 | 0 | 0 |
| `peak.yaml`, 3 | 35,784 | 73 | 1,135 | 0 | 0 | 76 |
| `peak.yaml`, 4 | 31,532 | 82 | 1,110 | 0 | 0 | 28,743 |
| `votes.yaml`, 5 | 31,455 | 46 | 13,732 | 0 | 0 | 0 |

No vote was undecided and no reply lacked a journal entry. The last three runs fell short of their stated load.

The two violations were the checker's: it required a whole upload of a primary that was replaced before the upload
ended. It now requires it of the owner that acknowledged the upload and of all later ones. The same evidence then passed.

I suspected that repair was stuck, but its backlog fell in every pass. At the default 16 MiB/s it had not
replaced an erased disk of 866 MB after 50 s. At 3 Gbps each of six nodes receives 125 MB/s, so that rate is too low there.

Up to 17% of the sessions without a fault were flagged. Nearly all were connections that were refused while two of three
capture nodes were down, which the generator retries every 200 ms.

## Single faults

Two unpaced runs of Modbus sessions with 25 escalations a second, six full machines and two agents. Each fault
lasted 4 s and saw 64 to 130 escalations of sessions that it did not hit.

| Fault | Unnoticed, % | Largest added delay, ms |
|---|---|---|
| Between faults | 93, 91 | 150, 263 |
| Capture node killed | 100, 100 | 19, 16 |
| Capture node paused | 99, 100 | 32, 12 |
| Capture node partitioned | 97, 98 | 63, 24 |
| Proxy or controller, any action | 96 to 100 | 10 to 224 |
| Agent or decoy host killed | 73 to 100 | 26 to 159 |
| Agent or decoy host paused | 86 to 96 | 49 to 148 |
| Agent or decoy host partitioned | 56 to 83 | 77 to 210 |

The first row shows that the host's load varied too much to resolve 2 points. The last two rows also had a cause in
the design: a silent host was avoided only after an open had waited 100 ms, and its followers were replaced only after 2 s.
See [slow decoy hosts](slow-decoy-hosts.md).

## Separate machines

One unpaced run of `peak.yaml` at scale 0.02 on 12 VMs had 29 faults: power losses (once of all five capture nodes),
partitions, slow disks, clock steps and a destroyed capture machine. It covered 78,215 logged exchanges, 159 handoffs
and 2,419 votes. No acknowledged byte was lost, and every record ended with two copies. No single fault in the measured
window added over 36 ms to an ordinary exchange of another session. With at most 6 escalations in a fault, its rates say little.

The first check reported five replies before the second sync. Each concerned a record that had one copy from before the
machine was destroyed, a second from repair, and an input that ended after the destruction; four were long uploads.
The exemption for a destroyed machine used the input's time instead of the record's. With that corrected, the same evidence passes.

That exemption is an assumption. For 219,626 of the 553,966 answered records up to the destruction, the second timely
copy can only have been on the lost disk. That is 40%, the share of one node in five. The first count was 184,441, because
the clock-step exemption hid the others. A better run destroys its machine first, or copies the disk beforehand.

## Second reading of the changed checks

Someone who wrote none of these changes asked of each whether it could hide a violation.

| Change | Verdict | Action |
|---|---|---|
| Destroyed capture machine | Too wide. A copy that was found on that machine counted twice. A late destruction also hides every early reply before it, and the report did not say so | The known copy must be on another machine. `assumed_copy_count` reports the rest |
| Clock step | Too wide. A step on any machine suspended the comparison of all clocks, even a step on a proxy, whose clock dates no sync | It applies only to the stepped witness, or to all if a generator stepped |
| Truncated journal | Sound for replies: surviving entries are compared, and input after the fault is not exempt. No bound on the lost entries is known. A session whose decoy is destroyed later counts as faulted, which can hide its flag | None; exempt replies are counted |
| Vote under congestion | Can hide a violation: any delivery over 20 ms on that proxy excuses the vote, also if the proxy itself was slow. A delay towards a decoy does not bound the one back, so a narrower rule would invent violations | None. A run proves the promise only if `undecided_vote_count` is 0 |
| Late reply, and no margin for an early fallback | Stricter than before | None |
| `findMissingUpload` | Sound: an owner that was replaced during an upload cannot have all of it. As before, it compares only sizes | `TestFileContentsAreNeverTranslated` compares contents |
| Simulator: failover with a script on stdin | Too wide. It applied even if that client had not started | It needs the client's channel |
| Simulator: long output on a pipe | Too wide. The input was no longer generated, so safety was not checked either | Generated again with arbitrary faults |
| Simulator: giveaway after a judged prefix | Too wide. A proxy that judged every first fragment at once was exempt | A prefix may win only after 10 ms. That bug is now a mutant, found in 1,372 of 3,000 schedules |
| nmap's host keys, union of two scans | Sound for the key set. A rare handshake failure is left to `TestEveryAlgorithm` | None |
| New sessions after a drain | Matches the promise, which concerns new sessions. An open follower on a drained machine can be promoted | Documented |
| Start delay of 40 s, MTU setting, mutant anchor | Set-up only; no assertion changed | None |

With the narrower rules, the run on separate machines still has no violation. It has no undecided vote and no reply
without a journal entry.

## Promises without a test

The limits by source and of the transcript, closed ports, new connections with one capture node, and the checker's
independence now have tests, and all held. The README's example used the address of another protocol.

Translated uploads read back with other bytes. That translation was removed: see [coverage.md](coverage.md).

## Repeated check

Someone who wrote none of the code repeated the check on commit `e034575`. All 92 tests that `docs/guarantees.md`
named exist, and its detection and vote timeouts equal the constants in the code.

| Run | Faults | Logged exchanges | Handoffs | Votes | Violations | Acknowledged bytes lost | Assumed copies |
|---|---|---|---|---|---|---|---|
| `faults.yaml`, `--fault-seed 319` | 120 | 23,634 | 251 | 537 | 0 | 0 | 0 |
| 12 VMs, the earlier evidence scored again | 29 | 78,215 | 159 | 2,419 | 0 | 0 | 219,626 |
| 11 VMs, with the destruction first | 20 | 43,715 | 80 | 1,332 | 0 | 0 | 10,748 |

The last two were checked with `--faults` and `--clock-tolerance 4.5s`. All three were valid. None had an undecided
vote, a reply without a journal entry, or a record with one copy at the end.

Availability was worse than safety. The runs had 77%, 95% and 82% of handoffs unnoticed at 20 ms, and 14.3%, 0.9% and
4.4% of sessions flagged. On 11 VMs, the power loss of all remaining capture nodes failed 294 sessions. During one
partition of an agent's machine, 2 other sessions failed and only 2 of 6 handoffs were unnoticed. Three sessions failed between faults.

The simulator passed 1,000,000 schedules in 248 s on 8 cores (`GOGC=1500`), with 1,214,557 faults, 365,584 handoffs
and 1,134,796 votes.

**None of these runs found two bugs that other tests did.** On two cores, `TestFollowerDeathCostsNothing` got a giveaway:
a vote fell back before it had asked three distinct decoys (`448a2e4`). In `TestPacketSplice`, a reply overtook a released
ACK (`cd6d1ba`). Both fixes came after the runs above. The million schedules also passed on `cd6d1ba`, but with
identical coverage counts, so they are no evidence for the vote fix.

### Fuzzing

Sixteen targets ran for ten minutes each with one worker, and passed after 0.8 to 9.6 million inputs: the 14 whose
package had changed since the run of all targets, `FuzzExtractor` and `FuzzInflate`.

The earlier run of `FuzzInflate` had ended at 600 s with `context deadline exceeded` and no failing input.
I attribute that to a race in the fuzzer of Go 1.26.8, which I did not reproduce:

- The coordinator wakes when its parent context expires, but suppresses the error only if it equals that of the
  child context, which is canceled slightly later.
- `Inflate` cannot loop: each iteration consumes a bit, leaves an empty stored block or returns.
- The new run passed 9,557,087 inputs.

## After the last vote and gate fixes

Seed 41, with 120 random faults on one 8-core VM: no violation in 22,033 exchanges and 500 votes, and no
acknowledged byte lost. Only 25% of 109 handoffs were unnoticed and 14.7% of the sessions were flagged, far worse
than in the earlier runs on 32 cores. [The causes](short-outages.md) were found later.

## After the speed work

Someone who wrote none of the code read the changes to the session path, the links, the log writer, the gate and lazy slots
since `cb0fadc`, and repeated the check. Each run had 8 or 9 cores of the shared VM.

### Bugs

| Bug | Found by | Fix |
|---|---|---|
| A host that could not start sandboxes still accepted lazy opens. A first-command handoff was then committed to it instead of aborted | Reading | `80c1fdd`: after a failed start or bind, an open takes its sandbox at once. Doing so whenever the pool is empty would add load to a saturated host |
| Packets of a socket that was bound to a slot's `eth0` were contained, but not logged | Reading | `e8ba10c` |
| With retries at most 320 ms apart, a replay that crashes decoys reached up to 190 of them in one failover | Simulator seed 311822, one of a million | `288102c`: the fifth such failure closes the session. Voters that die with their primary do not count |

I expected a use after reuse of SFTP buffers, and found none. Pacing keeps the message but does not read its data, and the verifier
copies what it keeps. My first upload test was no evidence for that: it also passed without the guard on unsent input. It
now blocks the leg for a second, and fails without the guard.

Two fault runs, and three tests of `test/faults`, used a `-race` build of every role. The only report was the gate's ring
buffer at shutdown. I judge it false: closing the file waits for its reader through a runtime semaphore, which the detector does not see.

### Changed tests and checks

| Change | Verdict | Action |
|---|---|---|
| Equal `mktemp` names | Two unchanged tests of failover and handoff no longer translated a path | They use a UUID. The `mktemp` steps of the workloads still exercise no translation |
| Simulator: failover from a silent primary | Too wide: any primary could be replaced after 3 s, even an idle one | The standby must be ahead, after 3.5 s. That bug is now a mutant |
| Simulator: attach timeout of 10 s; restart test without its wait | Stricter | None |
| Duplicated-byte mutant also in mail sessions | Easier to detect: a checker that missed it only in SSH would pass | None |
| Fewer expected probes in `TestSilenceDetector` | Still exact; follows the adaptive probe delay | None |
| A connection on reused ports (`76aba4a`) | Sound: it only removes records, and a missing one is a violation. Its evidence went from 174 violations to 0, with 233,445 checked exchanges instead of 220,754 | None |
| Rootless run without the test of the CPU limit | Sound: that test requires root, and still runs as root | None |
| Votes of a session that had a fault (not new) | Too wide: any fault in its life, even a later one, exempted all its votes from the check for a missed clean reply, with no count | Only an earlier fault applies, and the vote counts as undecided (`cfc17f5`, read by a second reviewer). The earlier counts of 0 on this page omit such votes |

### Random faults again

| Workload, scale, `--fault-seed` | Commit | Faults | Logged exchanges | Handoffs | Votes | Undecided | Flagged without an own fault |
|---|---|---|---|---|---|---|---|
| `faults.yaml`, 0.02, 7001 | `581f9fa` | 120 | 23,683 | 312 | 538 | 0 | 2 |
| `faults.yaml`, 0.01, 7002, `-race` | `313fe12` | 72 | 6,497 | 61 | 141 | 0 | 0 |
| `peak.yaml`, 0.02, 7003 | `319edc5` | 120 | 34,264 | 62 | 1,057 | Old rule | 2 |
| `votes.yaml`, 0.3, 7004 | `288102c` | 120 | 29,519 | 45 | 12,840 | 4 | 0 |
| `peak.yaml`, 0.01, 7005, `-race` | `288102c` | 48 | 13,832 | 32 | 521 | 0 | 43 |
| `faults.yaml`, 0.02, 7101 | `cfc17f5` | 120 | 23,642 | 274 | 550 | 0 | 3 |
| `faults.yaml`, 0.02, 7102 | `cfc17f5` | 120 | 23,332 | 314 | 529 | 0 | 9 |

No run had a violation, a lost byte or a record with one copy at the end. Runs 7003 to 7005 fell short of their stated load.

- Each of the 59 flags needed two failed nodes: both proxies (40), both full machines or their agents (15), or two of three
  capture nodes (4). About 14% of sessions were flagged before connections waited through an outage.
- In three undecided votes the primary's giveaway was sent at once, because no other decoy was available. One returned 85 to 114 ms
  after the input, within the deadline. Waiting for that would delay every such fallback, so it is documented instead. In the
  fourth, the winner's host died while the log was unavailable, and the repeated vote chose the former straggler.
- Some failovers closed their session. In `faults.yaml` all 4 followed `kill` of a background job: bash's notice has three
  possible positions, and four replays missed the right one. In `votes.yaml` all 27 had been sent a giveaway, which no clean decoy
  repeats. One in run 7003 is not diagnosed, because I deleted its log too early. A run of `peak.yaml` with 45 kills of
  cheap hosts and agents had one such close, after a giveaway.

On `cfc17f5`, in a clean clone, `test/faults` passed (2,241 spliced sessions on the killed proxy), the simulator found all eight mutants, and
1,000,000 schedules passed in 143 s, with 1,212,276 faults, 366,826 handoffs and 1,057,877 votes.

The evidence of 20 faults on 11 VMs, from `319edc5`, also passes the stricter checker. It precedes the third fix and the even spacing
of capture subsets. Without `--faults` and `--clock-tolerance` it has 258 violations; with them, 4,030 copies are assumed on the destroyed disk.

### Single faults again

`silent-decoys.yaml`, unpaced, for 183 s with 18 faults of 5 s, 10 s apart: a kill, a pause and a partition of a capture node, proxy,
controller, full host, agent and cheap host. Each fault saw 120 to 212 escalations of other sessions.

| | `313fe12` | `cfc17f5` |
|---|---|---|
| Unnoticed between faults, % | 100.0 | 99.5 |
| In the worst fault, % | 99.5 | 98.9 |
| With a partitioned agent, % | 100.0 | 99.4 |
| Largest added delay with a capture node killed, paused, partitioned, ms | 34, 9, 19 | 31, 8, 9 |
| The same between faults, ms | 32 | 51 |

With uploads (`faults.yaml` at scale 0.02, unpaced, `313fe12`) those three delays were 13, 7 and 22 ms, all 156 handoffs were unnoticed, and
no session without a fault was flagged. On 11 VMs, one of six power losses of a single capture machine had an exchange with **64 ms**, over
the goal of 50. The others had at most 43 ms, and the maximum between faults was 63 ms.

## Summary of the runs before the state machine was restructured

The checker compared client histories, decoy journals and the capture log of three runs at scale 0.02. The first two had
8 and 9 cores of a shared 32-core AMD EPYC VM.

| | One VM | One VM | 11 VMs |
|---|---|---|---|
| Commit | `cfc17f5` | `cfc17f5` | `319edc5` |
| Workload | `faults.yaml`, seed 7101 | Seed 7102 | `peak.yaml`, checked with `--clock-tolerance 4.5s` |
| Faults | 120 random, overlapping | The same | 20: power losses, partitions, slow disks, clock steps, a destroyed capture machine |
| Logged exchanges | 23,642 | 23,332 | 53,016 |
| Handoffs | 274 | 314 | 99 |
| Votes | 550 | 529 | 1,566 |
| Violations, undecided votes | 0, 0 | 0, 0 | 0, 0 |
| Acknowledged bytes lost | 0 | 0 | 0 |
| Second copies assumed on the destroyed disk | 0 | 0 | 4,030 |
| Handoffs unnoticed at 20 ms | 92% of 101 | 83% of 102 | 99% of 68 |
| Flagged sessions whose proxy and decoy had no fault | 3 of 3,469 | 9 of 3,300 | 6 of 7,437 |
| Cause of those flags | Both full machines were down | The same | All capture nodes were down |

Two runs on 8 cores of that VM [killed, paused and partitioned each role](promise-check.md#single-faults-again) in turn.
No fault lowered the unnoticed-handoff rate of other sessions by more than 0.6 points, and no exchange had over 34 ms of
added delay while a capture node was down. On 11 VMs, one had 64 ms after a capture machine lost power; the maximum between
faults was 63 ms.

On `d63f34e`, 120 further local faults (seed 7201) and a million schedules had no violation.
On `cfc17f5`, `go test ./test/simulator -v -schedules 1000000` found no violation with 1.2 million faults. The fuzz targets
ran for ten minutes each before release 0.1.0, without a failing input.


## After local log copies, takeover and visits

Someone who wrote none of these features repeated the check, and then wrote the fixes below, except the one for orphaned
sockets. Those have had no second reader. All runs were paced. Local ones shared the 32-core VM. `peak.yaml` ran on 11 VMs
with 56 cores and 15% escalations a minute, and `visits.yaml` on 7 VMs with 14 cores. There, faults hit whole front machines
and full hosts: power losses (also of all front machines), partitions, pauses of up to 36 s, and kills. No switch failed.

| Workload, scale, seed or VMs | Product | Faults | Logged exchanges | Handoffs | Migrations | Violations |
|---|---|---|---|---|---|---|
| `peak`, 0.02, 8001 * | `176ffaa` | 48 | 17,506 | 34 | Not counted | 0 |
| `visits`, 1, 8002 | `176ffaa` | 48 | 2,562 | 331 | Not counted | 0 |
| `peak`, 0.02 | `176ffaa` | 7 drains, 7 rule flushes | 16,891 | 84 | Not counted | 0 |
| `visits`, 1 | `176ffaa` | Drains | 1,913 | 246 | Not counted | 0 |
| `visits`, 1, 8002 | `f098d10` | 48 | 2,595 | 346 | 36 | 1 (a) |
| `peak`, 0.1, VMs | `3f599e3` | 11 | 160,121 | 749 | 1,456 | 0 |
| `visits`, 1.5, VMs | `3f599e3` | 8 | 5,797 | 44 | 49 | 207 (b) |
| `visits`, 1.5, 8003 | `90b5f9a` | 72 | 4,720 | 626 | 80 | 2 (c) |
| `peak`, 0.02, 8001 * | `fb7b740` | 48 | 18,195 | 33 | 958 | 2 (d) |
| `peak`, 0.1, VMs, 51 s late * | `fb7b740` | 7 | 134,421 | 754 | 830 | 0 |
| `visits`, 1.5, VMs, 56 s late | `fb7b740` | 5 | 5,845 | 709 | 36 | 1 (e) |
| `visits`, 1, 8002 | `237783a` | 48 | 2,588 | 346 | 33 | 0 |
| `peak`, 0.1, VMs * | `237783a` | 9 | 156,307 | 688 | 898 | 1 (f) |
| `visits`, 1.5, VMs | `237783a` | 7 | 5,949 | 772 | 50 | 0 |
| `peak`, 0.02, 8001 * | `894138c` with the reset fix below | 48 | 17,974 | 37 | 963 | 0 |

An asterisk marks a run that fell short of its stated load. No run lost an acknowledged byte, let a packet escape, had a false
handoff or an undecided vote, or ended with one copy of a record. A lost acknowledged byte used to be only counted, and is now a violation.

| | Raw records | Verdict |
|---|---|---|
| a | A shell's slot was killed. A second connection began a new machine and wrote a file, while the shell replayed into a private slot and missed it | Product. The shell now closes (`TestFailoverDoesNotSplitAVisitThatStartedOver`) |
| b | All sessions had two sources. Each time, another session of that visit wrote the same path in between | Generator: it scaled the default source count. Fixed |
| c | The write reached a retained slot, whose host or agent was killed about 0.2 s after the logout | A real loss, within the documented limit that such a visit starts over. The checker stays strict |
| d | One decoy had two legs with one number: the lost proxy's and its successor's. The second had all 29 commands | Product, without a wrong reply. A takeover now skips 1,024 numbers |
| e | The agent logged the reset of that slot for scarcity 0.3 s after the logout, in the burst of overdue sessions | A real loss, by the documented eviction order |
| f | "Malformed output": the log has the shell's exit signal `KILL` as its host died, and the client's answer 5 ms later. Its next write failed without sending a byte | Generator: it calls a write to a closed terminal a protocol error. Not fixed |

### Sessions that hung instead of being reset

The checker exempts a lost proxy's sessions, so it hid these. Each fault now reports `timeout_count`.

- A former owner's orphaned sockets kept their tuples. With seed 8001, 25 clients hung, and 2 after that fix.
- A former owner's gate, and the switch's fence, drop its resets even after the later owner has died. **On `237783a` this hung
  14 SSH clients** after one partition, and all had changed proxy before. The commit "Let a former owner reset the flows of a lost
  proxy" fixes it, and left no such hang with seed 8001; it has not run on VMs. I first blamed only the fence, and my first
  test killed the proxy and passed without any fix. It needs a partition.

### Open findings

- The simulator passed 150,000 schedules on `176ffaa`. On `237783a`, seed 6178988 of 200,000 others **closes a session that could go on**.
  After two decoy crashes, one partition of the proxy ends three leases at once. Each is promoted in turn, which reaches the limit of five failures.
- A paused front machine keeps its flows for 30 s. In a pause of 13 s, 93 of its 523 clients timed out.
- One lost machine's takeover saved 58 to 77% of its flows. While a second capture machine is paused or catching up, it rightly saves none.
- Some flows get a segment without the timestamp option when their proxy is lost. The switch's challenge is such a segment.
- With an MTU of 40,000, 346 connections of the late run saw an MSS of 20,480 instead of 19,974. Not diagnosed.
- Under faults, only 55 to 85% of the risky script lines of `visits.yaml` reached three decoys. The cases that I read had a decoy host or agent down.
